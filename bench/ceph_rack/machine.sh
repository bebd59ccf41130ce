#!/bin/bash
# Runs one step on this machine: machine.sh PREPARED_DIRECTORY WORK_DIRECTORY STEP [ARGUMENT...]
set -euo pipefail
mkdir -p "$2"
prepared_directory=$(realpath "$1")
work_directory=$(realpath "$2")
monitor_address=$(<"$prepared_directory/monitor_address")
libvirt_home=$work_directory/libvirt
libvirt_uri="qemu+unix:///session?socket=$libvirt_home/run/libvirt/libvirt-sock"
PYTHONPATH=$(realpath "$(dirname "$0")/..")
export PYTHONPATH CEPH_CONF=$prepared_directory/ceph.conf LIBVIRT_AUTOSTART=0
ulimit -n "$(ulimit -Hn)"

run_module() { /usr/bin/python3 -B -m "ceph_rack.$1" "${@:2}"; }

select_version() {
  version_directory=$prepared_directory/$1
  export PATH=$version_directory/bin:$PATH QFENCE_CONFIG=$version_directory/client.toml
}

add_version() { # VERSION PROGRAM_DIRECTORY
  "$2/qfence" cluster init "$prepared_directory/cluster.toml" --output "$prepared_directory/$1"
  cp -a "$2/." "$prepared_directory/$1/bin"
}

start_monitor() {
  local options=(-i a --mon-data "$work_directory/monitor" --run-dir "$work_directory")
  monmaptool --create --addv a "[v2:$monitor_address:3300]" --fsid "$(ceph-conf fsid)" \
    "$work_directory/monmap"
  ceph-mon "${options[@]}" --mkfs --monmap "$work_directory/monmap"
  ceph-mon "${options[@]}" -f &
} >"$work_directory/monitor.log" 2>&1

start_osd() { # ADDRESS
  local uuid secret id
  uuid=$(</proc/sys/kernel/random/uuid)
  secret=$(ceph-authtool --gen-print-key)
  id=$(ceph osd new "$uuid" -i - <<<"{\"cephx_secret\": \"$secret\"}")
  local options=(-i "$id" --osd-data "$work_directory/osd$id" --run-dir "$work_directory")
  mkdir "$work_directory/osd$id"
  ceph-authtool -C "$work_directory/osd$id/keyring" --name "osd.$id" --add-key "$secret"
  ceph-osd "${options[@]}" --mkfs --osd-uuid "$uuid"
  ceph-osd "${options[@]}" -f --public-addr "$1" --cluster-addr "$1" &
} >>"$work_directory/osd.log" 2>&1

reset_images() { # IMAGE_COUNT
  ceph osd pool create vms 128
  rbd pool init vms
  run_module images "$prepared_directory/guest.bin" "$1"
  ceph osd blocklist clear
  rados -p vms rm qfence_claim 2>/dev/null || true
}

# A privileged libvirtd would need systemd.
start_libvirt() {
  mkdir -p "$libvirt_home"/{run,libvirt,drivers}
  ln -sf /usr/lib/*/libvirt/connection-driver/libvirt_driver_qemu.so "$libvirt_home/drivers/"
  printf 'stdio_handler = "file"\nsecurity_driver = "none"\n' >"$libvirt_home/libvirt/qemu.conf"
  chown -R nobody "$libvirt_home"
  setpriv --reuid=nobody --regid=nogroup --clear-groups env -i PATH=/usr/bin:/usr/sbin \
    HOME="$libvirt_home" XDG_CONFIG_HOME="$libvirt_home" XDG_RUNTIME_DIR="$libvirt_home/run" \
    LIBVIRT_DRIVER_DIR="$libvirt_home/drivers" libvirtd >"$work_directory/libvirtd.log" 2>&1 &
  until virsh -c "$libvirt_uri" capabilities &>/dev/null; do
    kill -0 $!
    sleep 0.3
  done
}

start_qfence() { # VERSION HOST_INDEX [WATCHDOG_OPTION...]
  select_version "$1"
  [[ -d $work_directory/qfence ]] || cp -aT "$version_directory/hosts/h$2" "$work_directory/qfence"
  chmod -R go= "$work_directory/qfence"
  cd "$work_directory"
  /usr/bin/python3 -c 'import time; print(time.time() - time.monotonic())' >boot_time
  qfence-lab-watchdog --host "h$2" --stand-in "${@:3}" \
    --lab-guests --runtime-directory "$PWD/watchdog" --state-directory "$PWD/qfence/fence" \
    --lease-log leases.csv --event-log watchdog-events.jsonl >watchdog.log 2>&1 &
  # With sched_autogroup_enabled, this session gets about the CPUWeight of qfenced.service.
  setsid sh -c 'echo -10 >/proc/self/autogroup; exec "$@"' sh \
    qfenced --config "$PWD/qfence/qfenced.toml" --set "watchdog_directory='$PWD/watchdog'" \
    --set "libvirt_uri='$libvirt_uri'" --set "event_log='$PWD/events.jsonl'" \
    --set "libvirt_pid_directory='$libvirt_home/run/libvirt/qemu/run'" >qfenced.log 2>&1 &
}

start_vms() { # VERSION
  select_version "$1"
  until qfence --json host list | jq -en 'input.hosts | all(.state == "online")' >/dev/null; do
    sleep 1
  done
  qfence datastore add vms --type rbd --pool vms --monitors "$monitor_address:3300" \
    --keyring "$prepared_directory/qfence.keyring" --wait
  qfence vm apply "$prepared_directory/vms.toml" --wait >/dev/null
  qfence status
}

launch_guests() {
  run_module floor --uri "$libvirt_uri" --monitor "$monitor_address" \
    --domain-kind "$(<"$prepared_directory/domain_kind")" "$@"
}

sample_machine() { run_module sample "$@" >"$work_directory/samples.jsonl"; }

probe_reads() { run_module probe "$@"; }

record_writes() { # VERSION OPTION...
  select_version "$1"
  run_module observe --monitor "$monitor_address" "${@:2}"
}

"${@:3}"

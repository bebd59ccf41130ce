#!/usr/bin/env bash
# Runs every step on this machine, with a network namespace in place of each machine. Needs root.
# Usage: rehearse.sh OUTPUT_DIRECTORY HOST_MACHINE_COUNT [OPTIONS OF prepare]
set -euo pipefail

# The kernel ends every process of the run when this shell, the namespace's first process, exits.
(($$ == 1)) || exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"

root=$(readlink -f "$(dirname "$0")/../..")
output_directory=$1
storage_index=$2
host_indexes=$(seq 0 $((storage_index - 1)))
export PYTHONPATH=$root/lab:$root/bench QFENCE_BIN_DIRECTORY=${QFENCE_BIN_DIRECTORY:-$root/build/bin}

run_step() {
  ip netns exec "m$1" "$root/bench/large_cluster/machine.sh" "$output_directory/work-$1" "$1" "${@:2}"
}

# set_bridge BRIDGE MACHINE_INDEX...: prints the Unix times before and after.
set_bridge() {
  date +%s.%N
  printf "link set port%s master $1\n" "${@:2}" | ip -batch -
  date +%s.%N
}

mkdir -p /run/netns
mount -t tmpfs none /run/netns
for bridge in majority minority; do ip link add "$bridge" up type bridge; done
for index in $host_indexes "$storage_index"; do
  ip netns add "m$index"
  ip link add "port$index" master majority up type veth peer name eth0 netns "m$index"
  printf '%s\n' "address add 10.0.0.$((index + 1))/24 dev eth0" "link set eth0 up" "link set lo up" |
    ip -netns "m$index" -batch -
done

/usr/bin/python3 -m large_cluster.prepare "$output_directory/archives" "${@:3}" \
  --hosts $(seq -f 10.0.0.%g "$storage_index") --storage "10.0.0.$((storage_index + 1))"
for index in "$storage_index" $host_indexes; do
  run_step "$index" start_programs "$output_directory/archives"
done
registration=$(run_step "$storage_index" add_vms)
echo "$registration"
leader_rack=$(sed -n 's/^leader: r\([0-9]*\)-.*/\1/p' <<<"$registration")
cut_indexes=$(seq 0 $(((storage_index - 1) / 4)) |
  while read -r offset; do echo $(((leader_rack - 1 + offset) % storage_index)); done)

run_step "$storage_index" run_load 55 &
for index in $host_indexes "$storage_index"; do run_step "$index" sample_cpu 57 & done
for index in $host_indexes; do run_step "$index" record_profile 57 & done
sleep 12
cut_times=$(set_bridge minority $cut_indexes)
sleep 25
heal_times=$(set_bridge majority $cut_indexes)
wait $(jobs -p)
for index in "$storage_index" $host_indexes; do
  run_step "$index" collect_logs "$output_directory"
done
/usr/bin/python3 -m large_cluster.report "$output_directory/evidence" "$output_directory"/logs-*.tar.xz \
  --cut-machines $cut_indexes --cut-times $cut_times --heal-times $heal_times

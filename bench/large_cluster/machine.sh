#!/usr/bin/env bash
# Runs one step on one machine: machine.sh WORK_DIRECTORY MACHINE_INDEX STEP [ARGUMENTS]
set -euo pipefail

root=$(readlink -f "$(dirname "$0")/../..")
mkdir -p "$1"
work_directory=$(readlink -f "$1")
machine_index=$2
export PYTHONPATH=$root/lab:$root/bench QFENCE_BIN_DIRECTORY=${QFENCE_BIN_DIRECTORY:-$root/build/bin}

run_lab_step() { /usr/bin/python3 -m qfence_lab.machines "$1" "$work_directory" "${@:2}"; }

# start_programs ARCHIVE_DIRECTORY
start_programs() {
  tar -xf "$1/machine-$machine_index.tar.xz" -C "$work_directory"
  run_lab_step start
}

add_vms() { run_lab_step register; }

# run_load DURATION_S
run_load() { run_lab_step load --duration "$1"; }

# sample_cpu DURATION_S
sample_cpu() {
  /usr/bin/python3 -m large_cluster.sample "$work_directory" --duration-s "$1" \
    >"$work_directory/$machine_index-samples.jsonl"
}

# record_profile DURATION_S: each line has a thread's name and id, a Unix time and a function.
record_profile() {
  local data_path=$work_directory/perf.data
  perf record --quiet --no-buildid -e cpu-clock -F 99 -k CLOCK_REALTIME -o "$data_path" \
    -p "$(cat "$work_directory"/cluster/hosts/*/qfenced.pid | paste -sd,)" -- sleep "$1"
  perf script -i "$data_path" -F comm,tid,time,ip,sym 2>/dev/null |
    sed -E 's/([0-9]\.[0-9]{2})[0-9]*: +[0-9a-f]+/\1/; s/ +/ /g' | cut -c-160 \
    >"$work_directory/$machine_index-profile.txt"
}

# collect_logs OUTPUT_DIRECTORY
collect_logs() {
  run_lab_step collect --output "$1/logs-$machine_index.tar.xz"
  du -k "$1/logs-$machine_index.tar.xz"
}

"${@:3}"

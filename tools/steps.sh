# Runs the steps of ./run test and .ci/run. A failed step does not end the script.

# Exits with the result of the function $1, which runs the steps. The outermost script reports them.
run_steps_and_exit() {
  local is_outermost=false
  if [[ -z ${QFENCE_STEP_DIRECTORY:-} ]]; then
    is_outermost=true
    QFENCE_STEP_DIRECTORY=$(mktemp -d -t qfence-steps-XXXXXX)
    export QFENCE_STEP_DIRECTORY
  fi
  step_status=0 step_pids=() step_names=()
  trap interrupt_steps INT TERM
  "$@"
  wait_for_steps
  ! $is_outermost || report_steps
  exit "$step_status"
}

# Runs the command after the name $1, and records its output, duration and exit status.
record_step() {
  local start_s=$SECONDS status=0
  echo "=== $1"
  "${@:2}" 2>&1 | tee "$QFENCE_STEP_DIRECTORY/$1.log" || status=$?
  echo "$1 $((SECONDS - start_s)) $status" >>"$QFENCE_STEP_DIRECTORY/results"
  return "$status"
}

run_step() {
  record_step "$@" || step_status=1
}

# Like run_step, in the background. wait_for_steps prints the output.
start_step() {
  set -m # A process group for interrupt_steps, in which SIGINT is not ignored.
  record_step "$@" </dev/null >/dev/null &
  set +m
  step_pids+=($!) step_names+=("$1")
}

wait_for_steps() {
  local index
  for index in "${!step_pids[@]}"; do
    wait "${step_pids[index]}" || step_status=1
    echo "=== ${step_names[index]}"
    cat "$QFENCE_STEP_DIRECTORY/${step_names[index]}.log"
  done
  step_pids=() step_names=()
}

interrupt_steps() {
  kill -INT -- "${step_pids[@]/#/-}" 2>/dev/null || true
  exit 130
}

report_steps() {
  local name duration_s status result
  local failure_pattern='^(FAILED|ERROR)[: ]|^\[  FAILED  \] .*ms\)$|: (FAILED|error:) |:[0-9]+: [EFW][0-9]+ '
  printf '\n%-20s %8s  %s\n' step duration result
  while read -r name duration_s status; do
    ((status)) && result="FAILED (exit status $status)" || result=passed
    printf '%-20s %5d:%02d  %s\n' "$name" $((duration_s / 60)) $((duration_s % 60)) "$result"
    ((status == 0)) || grep -aE -m 20 "$failure_pattern" "$QFENCE_STEP_DIRECTORY/$name.log" |
      cut -c -200 | sed 's/^/    /' || true
  done <"$QFENCE_STEP_DIRECTORY/results"
  printf '%-20s %5d:%02d  ' total $((SECONDS / 60)) $((SECONDS % 60))
  if ((step_status)); then
    echo "FAILED; each step's output is in $QFENCE_STEP_DIRECTORY"
  else
    echo PASSED
    rm -r "$QFENCE_STEP_DIRECTORY"
  fi
}

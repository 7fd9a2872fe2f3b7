# Runs and times the stages of .ci/run. A stage's output is printed whole when it ends, and one that fails stops no other.

wanted=" $* "
cores=$(nproc)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

# always NAME COMMAND... runs a stage, and fails with it.
always() {
  local name=$1 log=$scratch/$1.log start=$SECONDS status outcome=ok TIMEFORMAT='%0U %0S' user system
  shift
  # Bash ignores -e in a command whose status is tested, so the status is read afterwards.
  set +e
  { time { (set -e; "$@") >"$log" 2>&1; }; } 2>"$log.time"
  status=$?
  set -e
  [ $status = 0 ] || outcome=FAILED
  read -r user system <"$log.time"
  printf '%-13s %-6s %4d s to %4d s %6d CPU-s\n' "$name" $outcome $start $SECONDS $((user + system)) | tee -a "$scratch/times" >>"$log"
  flock "$scratch" cat "$log"
  return $status
}

# stage NAME COMMAND... runs a stage if it is wanted. Its outcome counts at the finish.
stage() {
  if [[ $wanted == "  " || $wanted == *" $1 "* ]]; then
    always "$@" &
    wait $! || touch "$scratch/failed"
  fi
}

# lane FROM TO STAGES runs the stages on that part of the machine. One with too few cores to share out runs its lanes in turn.
lane() {
  if [ "$cores" -lt 24 ]; then
    eval "$3"
    return
  fi
  (taskset -pc "$(($1 * cores / 32))-$(($2 * cores / 32 - 1))" $BASHPID >/dev/null && eval "$3") &
  started+=($!)
}

# spare STAGES runs the stages on every core, but only while no lane wants it.
spare() {
  (chrt --idle --pid 0 $BASHPID && eval "$1") &
  started+=($!)
}

# gist LOG prints the first and last lines of each failure in a stage's output, or else that output's end.
gist() {
  awk -v ends=4 '
    function flush(i) { for (i = 1; i <= n; i++) if (i <= ends || i > n - ends) print held[i]; else if (i == ends + 1) print "    ..."; n = 0 }
    /^ *--- FAIL|^panic:|^fatal error:|^WARNING: DATA RACE/ { flush(); failing = found = 1 }
    /^(FAIL|ok|PASS)/ { flush(); failing = 0 }
    failing { held[++n] = substr($0, 1, 400) }
    /^FAIL\t/ { print }
    END { flush(); exit !found }' "$1" || tail -n 15 "$1"
}

# The failures come last, for a reader who has only the end of the output.
finish() {
  for pid in "${started[@]}"; do
    wait "$pid" || touch "$scratch/failed"
  done
  printf '\nAll stages, in %d s:\n' $SECONDS
  cat "$scratch/times"
  for name in $(awk '$2 == "FAILED" { print $1 }' "$scratch/times"); do
    printf '\nWhat failed in %s:\n' "$name"
    gist "$scratch/$name.log"
  done
  for name in $wanted; do
    grep -q "^$name " "$scratch/times" || { echo "There is no stage called $name." && return 2; }
  done
  [ ! -e "$scratch/failed" ]
}

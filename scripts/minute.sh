# shellcheck shell=bash disable=SC2154 # scripts/benchmark sources this, and has the settings.
# The experiments that measure whole minutes, and what the machine and the nodes did in each second.

# Prints the machine's counters, each kind of thread's CPU time and writes, and the nodes' metrics, as one JSON object.
# Each argument is ROLE=PID. Times are in seconds. A metric has its sum over the nodes, and its largest value.
sample() {
  local pair task files=() urls=()
  for pair in "$@"; do
    files+=("/proc/${pair#*=}/stat")
    for task in "/proc/${pair#*=}"/task/*; do files+=("$task"/{stat,io}); done
  done
  [[ $server == postgres || -n $cluster ]] ||
    urls=("http://127.0.0.1:[$port-$((port + projections - 1))]/metrics" "http://127.0.0.1:[$((port + 100))-$((port + 104))]/metrics")
  {
    grep -sH '' /proc/{stat,pressure/io} "/sys/dev/block/$(stat -c %Hd:%Ld "$work")/stat" "${files[@]}" || true
    ((${#urls[@]} == 0)) || curl -s --max-time 1 --parallel "${urls[@]}" 2>/dev/null || true
  } | awk -v now="$(now_ms)" -v roles="$*" -v hertz="$(getconf CLK_TCK)" '
    function members(values, key, text) {
      for (key in values) text = text (text ? "," : "") sprintf("\"%s\":%.3f", key, values[key])
      return "{" text "}"
    }
    BEGIN { for (n = split(roles, pairs, "[ =]"); n > 0; n -= 2) role[pairs[n]] = pairs[n - 1] }
    $1 == "/proc/stat:cpu" { machine["stolen"] = $9 / hertz; machine["idle"] = ($5 + $6) / hertz }
    sub(/^\/sys[^ ]*stat: */, "") { machine["written"] = $7 * 512; machine["discarded"] = $14 * 512; machine["writes"] = $5 }
    $1 == "/proc/pressure/io:some" { machine["disk_wait"] = substr($5, 7) / 1e6 }
    /^\/proc\/[0-9][^ ]*\/io:wchar/ && kind != owner { written[kind] += $2 }
    /^\/proc\/[0-9][^ ]*\/stat:/ {
      split($1, path, "/")
      owner = role[path[3]]; thread = $2; is_thread = path[4] == "task"
      sub(/.*\) /, "")
      spent = ($12 + $13) / hertz
      kind = thread ~ /^\(db-/ ? owner "-" substr(thread, 5, length(thread) - 5) : owner
      if (!is_thread) cpu[owner] += spent
      else if (kind != owner) { cpu[owner] -= spent; cpu[kind] += spent }
    }
    /^daybook_[a-z_]* [0-9.]*$/ { name = substr($1, 9); sum[name] += $2; if ($2 >= most[name]) most[name] = $2 }
    END {
      printf "{\"ms\":%s,\"machine\":%s,\"cpu\":%s,\"written\":%s,\"sum\":%s,\"most\":%s}\n",
        now, members(machine), members(cpu), members(written), members(sum), members(most)
    }'
}

# Samples once a second until the load has run for $1 seconds.
sample_load() {
  local roles=("tool=$load") end=$(($(now_ms) + $1 * 1000))
  [[ $server == postgres || -n $cluster ]] ||
    mapfile -t -O 1 roles < <(nodes '.[] | select(.pid) | "\(.role[:4])=\(.pid)"')
  while sample "${roles[@]}" && (($(now_ms) < end)); do sleep 0.95; done >"$work/samples.json"
}

# How many entries the slowest projection has applied and not yet compared with a peer's.
uncompared() {
  nodes 'map(select(.comparison.position) | .applied_position - .comparison.position) | max // 0'
}

# Measures rate $2 under the label $1, after --lead-in seconds at the same rate.
run_minute() {
  local left=0
  start_load --rate "$2" --warmup "$lead_in" --seconds "$minute"
  sample_load $((lead_in + minute))
  [[ $server == postgres ]] || left=$(uncompared)
  finish_load "$1" >"$work/line"
  jq -rn --slurpfile run "$work/run.json" --slurpfile samples "$work/samples.json" --arg line "$(<"$work/line")" \
    --argjson uncompared "$left" --argjson worst "$worst" -f "$scripts/minute.jq" >"$work/minute"
  cat "$work/minute"
  tail -n 1 "$work/minute" >>"$work/summary"
  if [[ -n $keep ]]; then cp "$work/samples.json" "$keep/$(now_ms)-samples.json"; fi
}

experiment_minute() {
  for rate in "${rates[@]}"; do run_minute minute "$rate"; done
}

# Short probes miss the merges that a minute meets, so each miss backs off further.
experiment_number() {
  local percent
  run_load search --from "$rate" --seconds 5 >/dev/null
  rate=$(jq '.rounds[-1].lines[0].offered_a_second' "$work/run.json")
  for percent in 100 94 90 85 70 70 70; do
    rate=$((rate * percent / 100))
    run_minute number "$rate"
    if was_met; then
      echo "$rate" >"$work/confirmed"
      echo "number: $rate" >>"$work/summary"
      return
    fi
  done
  fail "no minute met the limits, down to $rate a second"
}

experiment_again() { run_minute again "$(<"$work/confirmed")"; }

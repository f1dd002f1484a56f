# shellcheck shell=bash disable=SC2154,SC2034 # scripts/benchmark sources this, and has the settings.
# The ageing run: ten retention periods at a steady rate, in which nothing may keep growing.

AGEING_PERIODS=10

# Prints a line for each NAME=PID: the milliseconds since $began, its name, its CPU seconds, and its
# resident, stored and written MB. The last counts sockets too. Then comes the position that it has cleaned up or trimmed to.
sample_nodes() {
  local pair name pid
  for pair in "$@"; do
    name=${pair%=*} pid=${pair#*=}
    echo "$(($(now_ms) - began)) $name $(calculate "$(cpu_time "$pid") / 1e6")" \
      "$(awk '/^VmRSS/ { print $2 * 1024 / 1e6 }' "/proc/$pid/status")" \
      "$(calculate "$({ du -sk "$db/$name" 2>/dev/null || true; } | cut -f 1) * 1024 / 1e6")" \
      "$(awk '/^wchar/ { print $2 / 1e6 }' "/proc/$pid/io")" \
      "$(metric "$name" "$([[ $name == log* ]] && echo log_floor_position || echo store_cleaned_position)")"
  done
}

# Takes a snapshot in the middle of each period.
snapshot_each_period() {
  local number
  for ((number = 0; number < AGEING_PERIODS; number++)); do
    while (($(now_ms) < began + (2 * number + 1) * period * 500)); do sleep 0.2; done
    take_snapshot
    echo "$number $(megabytes "$archives"/records/1/store) $(megabytes "$archives"/records/1)"
  done >"$work/ageing-archives"
}

# Turns the samples into a line for each period and node: its number, the node, cores, the mean resident
# and stored MB, MB written a second, and how often its cleanup or its floor moved on.
ageing_periods() {
  awk -v period="$period" -v periods="$AGEING_PERIODS" '
    { number = int($1 / 1000 / period) + 1; at = number " " $2 }
    number <= periods && $2 in ms {
      seconds[at] += ($1 - ms[$2]) / 1000; cpu[at] += $3 - spent[$2]; written[at] += $6 - wrote[$2]
      count[at]++; memory[at] += $4; disk[at] += $5; moves[at] += $7 > reached[$2]
    }
    { ms[$2] = $1; spent[$2] = $3; wrote[$2] = $6; if ($7 > 0) reached[$2] = $7 }
    END {
      for (at in count) printf "%s %.3f %.1f %.1f %.3f %d\n", at, cpu[at] / seconds[at],
        memory[at] / count[at], disk[at] / count[at], written[at] / seconds[at], moves[at]
    }' "$work/ageing-samples" | sort -k 2,2V -k 1,1n
}

# Prints the last three periods' figures, and fails unless they are level. The leader's and the publisher's
# work can move between nodes, so CPU time and writes are judged for all the nodes of a role together.
judge_ageing() {
  awk -v last="$AGEING_PERIODS" '
    function judge(what, values, key,   number, least, most, line, value) {
      for (number = last - 2; number <= last; number++) {
        value = values[key, number]; line = line sprintf(" %.4g", value)
        if (least == "" || value < least) least = value
        if (value > most) most = value
      }
      printf "ageing: %s, %s:%s%s\n", key, what, line, (most > 1.15 * least ? " NOT LEVEL" : "")
      failed += most > 1.15 * least
    }
    { role = $2 ~ /^log/ ? "log replicas" : "projections" }
    !($2 in moves) { names[++count] = $2 }
    { cpu[role, $1] += $3; memory[$2, $1] = $4; disk[$2, $1] = $5; written[role, $1] += $6; moves[$2] += 0 }
    $1 > last - 3 { moves[$2] += $7; if ($7 == 0 && role == "projections") missed[$2] = 1 }
    END {
      split("log replicas,projections", roles, ",")
      for (n = 1; n <= 2; n++) { judge("cores", cpu, roles[n]); judge("MB written a second", written, roles[n]) }
      for (n = 1; n <= count; n++) {
        name = names[n]; judge("resident MB", memory, name); judge("stored MB", disk, name)
        if (name in missed || moves[name] == 0) failed++
        printf "ageing: %s, %s in those periods: %d%s\n", name, (name ~ /^log/ ? "trims" : "cleanups"), moves[name],
          (name in missed || moves[name] == 0 ? " TOO FEW" : "")
      }
      exit failed > 0
    }' "$work/ageing-periods"
}

plot_ageing() {
  gnuplot -e "names = '$*'; periods = '$work/ageing-periods'" /dev/stdin >"$work/ageing.svg" <<'END'
set terminal svg size 1000,700 background "white"
set multiplot layout 2,2
set xlabel "retention period"
set yrange [0:*]
set key bottom right
array titles = ["CPU, in cores", "Resident memory, in MB", "Disk, in MB", "Written, in MB a second"]
do for [figure = 1:4] {
  set title titles[figure]
  plot for [name in names] periods using 1:(strcol(2) eq name ? column(figure + 2) : NaN) with linespoints title name
}
END
}

experiment_ageing() {
  local began number pairs snapshots
  # Otherwise a store's window of records of reads would still be filling at the end.
  restart_with_small_read_window
  start_trimming "$keep_mib"
  mapfile -t pairs < <(nodes '.[] | "\(.name)=\(.pid)"')
  for ((number = 1; number <= projections; number++)); do url_of "proj$number"; done >"$work/urls"
  : >"$work/bench.log"
  "$scripts/ageing-load.py" "$work/urls" --rate "$rate" --period "$period" \
    --seconds $((period * AGEING_PERIODS)) >>"$work/bench.log" 2>&1 &
  load=$!
  until grep -q '^running' "$work/bench.log" || is_gone "$load"; do sleep 0.05; done
  began=$(now_ms)
  snapshot_each_period &
  snapshots=$!
  until is_gone "$load"; do sample_nodes "${pairs[@]}" && sleep 1; done >"$work/ageing-samples"
  wait "$load" || fail "the ageing load failed: $(tail -n 5 "$work/bench.log")"
  wait "$snapshots" || fail "a snapshot failed"
  echo "ageing: $(tail -n 1 "$work/bench.log")"
  tail -n 3 "$work/ageing-archives" |
    awk '{ kept = kept " " $2; rest = rest " " $3 - $2 } END { print "ageing: an archive, MB of snapshots:" kept "; of the log, which it keeps whole:" rest }'
  ageing_periods >"$work/ageing-periods"
  plot_ageing "${pairs[@]%=*}"
  if [[ -n $keep ]]; then mkdir -p "$keep" && cp "$work"/ageing{.svg,-periods,-samples} "$keep"; fi
  judge_ageing || fail "something did not stay level, or was not cleaned up"
}

# shellcheck shell=bash disable=SC2154,SC2034 # scripts/benchmark sources this, and has the settings.
# The experiments with archives and long histories.

# ---- Archives

# Prints the name of archive $1, which is 1 or 2.
place() { if ((delay > 0)); then echo "s3://records/$1"; else echo "$archives/records/$1"; fi; }

is_listening() { (: <"/dev/tcp/127.0.0.1/$1") 2>/dev/null; }

start_bucket() {
  unset "${!AWS_@}"
  export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test AWS_ALLOW_HTTP=true
  export AWS_ENDPOINT_URL=http://127.0.0.1:$((port + 198))
  "$scripts/slow-bucket.py" "$archives" --port $((port + 198)) --delay-ms "$delay" 2>>"$work/bucket.log" &
  await is_listening $((port + 198))
}

archive_status() { "$server" archive status --config "$db" --json | jq "$1"; }
is_archived() { (($(archive_status .archived_position) >= $1)); }
has_archives() { (($(metric proj1 archives) > 0)); }
set_archives() { "$server" archive set --config "$db" "$(place 1)" "$(place 2)" >/dev/null; }
take_snapshot() { "$server" archive snapshot --config "$db" >/dev/null; }
megabytes() { du -scB 1000000 "$@" 2>/dev/null | awk 'END { print $1 }' || true; }

publish_store() {
  has_archives || "$server" archive set --config "$db" "${archive:-$(place 1)}" >/dev/null
  take_snapshot
}

# Log replicas keep $1 MiB from now on.
start_trimming() {
  set_archives
  patience=900 await is_archived "$(archive_status .commit_position)"
  mkdir -p "$work/safe" && (cd "$db" && cp -Rp --parents cluster.toml keys/ca.crt keys/operator "$work/safe")
  "$server" archive trim --config "$db" --keep-mib "$1" --keys "$work/safe" >/dev/null
}

print_sizes() {
  local name line=''
  for name in log{1..5} proj1 "$last"; do line+=" $name $(megabytes "$db/$name")"; done
  echo "$experiment: $(archive_status '"at \(.commit_position), archived \(.archived_position), snapshot \(.snapshot_position),"
    + " trimmed \(.trimmed_position);"' | tr -d '"') MB$line archives $(megabytes "$archives"); peak MiB$(peak_memory)"
}

experiment_trim() {
  start_trimming "$keep_mib"
  experiment_snapshot
}

experiment_snapshot() {
  local started=$SECONDS
  take_snapshot
  echo "$experiment: a snapshot of $(($(metric proj1 store_disk_bytes) / 1000000)) MB took $((SECONDS - started)) s"
  print_sizes
}

experiment_snapshots() {
  local rate
  for rate in "${rates[@]}"; do
    start_steady
    take_snapshot
    finish_load "$experiment"
  done
}

# Prints how long it takes until both archives hold what has committed by now, in ms.
time_archiving() {
  local began commit
  began=$(now_ms) commit=$(archive_status .commit_position)
  until is_archived "$commit"; do
    (($(now_ms) < began + 120000)) || fail "the archives are two minutes behind"
    sleep 0.1
  done
  echo $(($(now_ms) - began))
}

print_lags() {
  jq -rs --arg name "$experiment" \
    'sort | "\($name): lag in ms, median \(.[length / 2 | floor]), longest \(.[-1]), of \(length)"' "$work/lags"
}

experiment_archive() {
  local rate
  has_archives || set_archives
  for rate in "${rates[@]}"; do
    await is_archived "$(archive_status .commit_position)"
    start_steady
    until is_gone "$load"; do time_archiving; done >"$work/lags"
    finish_load archive
    print_lags
  done
}

# ---- Questions

value() { logged_in "$(<"$db/admin.url")" psql -XAtq -c "$1"; }
url_of() { sed -E "s|@[^/]*/|@127.0.0.1:$((port + ${1#proj} - 1))/|" "$db/admin.url"; }
is_narrow() { [[ -f $work/refills ]]; }

# Asks projection $1 about 88-4410, or with the main job's rows, about a patient by the index.
ask() {
  local rest='WHERE patient_id = (SELECT patient_id FROM prescriptions LIMIT 1)'
  if is_narrow; then rest="AS OF POSITION $position WHERE rx_id = '88-4410'"; fi
  logged_in "$(url_of "$1")" psql -XAtq -c "SELECT rx_id, fills, _position, _time, _actor FROM prescriptions $rest"
}

answers() { ask "$1" &>/dev/null; }

# Fails unless projection $1 gives the bytes that `billion` got.
check_answer() {
  [[ ! -f $work/answer || $(ask "$1") == "$(<"$work/answer")" ]] || fail "WRONG ANSWER from $1: $(ask "$1")"
}

# ---- Narrow rows

set_refills() { echo "$1" >"$work/rate"; }

start_refills() {
  : >"$work/bench.log"
  set_refills "$1"
  "$refills" live "$db/admin.url" "$work/refills" "$work/rate" "${@:2}" >>"$work/bench.log" 2>&1 &
  load=$!
  until grep -q '^running' "$work/bench.log" || is_gone "$load"; do sleep 0.05; done
}

finish_refills() {
  local status=0
  set_refills 0
  wait "$load" || status=$?
  sed "/^running/d; s/^/$experiment: /" "$work/bench.log"
  return "$status"
}

# Runs a command under the first of --rates, with whichever rows the cluster has.
beside_load() {
  if is_narrow; then start_refills "$rate"; else start_steady; fi
  sleep $((seconds / 2))
  "$@"
  if is_narrow; then finish_refills; else finish_load "$experiment"; fi
}

is_trimming() { [[ $(nodes '.[0] | .. | .keep_mib? // empty') == "$keep_mib" ]]; }

experiment_generate() {
  local first started=$SECONDS
  sql 'CREATE TABLE prescriptions (rx_id TEXT PRIMARY KEY, fills BIGINT NOT NULL)'
  for first in {00..99}; do
    sql "INSERT INTO prescriptions SELECT '$first-' || lpad(n::text, 4, '0'), 0 FROM generate_series(0, 9999) n"
  done
  start_trimming "$keep_mib"
  await is_trimming
  stop_children
  "$refills" generate "$db" "$work/refills" "$archives"/records/{1,2} --position $((position - live))
  echo "generate: $((position - live)) entries in $((SECONDS - started)) s"
  start_cluster
  print_sizes
}

has_passed() { (($(metric proj1 projection_applied_position) > $1)) || is_gone "$load"; }

is_cleaned() {
  local number
  for ((number = 1; number <= projections; number++)); do
    (($(metric "proj$number" store_cleaned_position) >= $1)) || is_gone "$load" || return 1
  done
}

print_cleanup() {
  echo "billion: $1 at $(metric proj1 projection_applied_position), $((SECONDS - started)) s after the horizon moved;" \
    "proj1 has dropped $(metric proj1 store_dropped_versions_total) versions, and $chief's floor is $(metric "$chief" log_floor_position)"
}

# The last of --rates is the burst, and also makes the entries before it.
experiment_billion() {
  local chief pid started number status=0 horizon=$((position * 3 / 4)) patience=1800
  chief=$(leader)
  start_refills "${rates[-1]}" --spare-last
  await has_passed $((position - 4 * behind))
  set_refills "$rate"
  sql "CALL daybook.advance_horizon($horizon)"
  started=$SECONDS
  until (($(metric proj1 store_dropped_versions_total) > 0)); do sleep 0.1; done
  print_cleanup "$last loses its disk"
  wipe "$last"
  set_refills "${rates[-1]}"
  start_projection "$last"
  pid=$!
  await is_copying "$last"
  fall_behind "$pid" "$chief"
  print_cleanup "$last is current"
  await has_passed "$position"
  set_refills "$rate"
  await is_cleaned "$horizon"
  print_cleanup "cleanup has ended"
  finish_refills || status=$?
  ask proj1 >"$work/answer"
  [[ $(<"$work/answer") == "$("$refills" expect "$work/refills" 88-4410 "$position")|"* ]] || fail "WRONG ANSWER $(<"$work/answer")"
  for ((number = 1; number <= projections; number++)); do check_answer "proj$number"; done
  echo "billion: as of $position, the model and all $projections projections say $(<"$work/answer")"
  print_sizes
  return "$status"
}

# ---- The main job's rows

experiment_grow() {
  while (($(metric proj1 projection_applied_position) < position)); do
    # Each of the load's threads needs an auditor.
    run_load grow --rate "${rates[-1]}" --seconds 60 --warmup 0 --auditors 8 --fixed-horizon
  done
  print_sizes
}

# ---- New nodes, and a new site

is_sound() { (($(metric "$1" serving) == 1 && $(metric "$2" log_sound_replicas) == 5)); }

time_new_replica() {
  local name chief started
  name=$(nodes 'map(select(.leader == false))[0].name') chief=$(leader)
  wipe "$name"
  started=$(now_ms)
  "$server" node --config "$db" --name "$name" 2>>"$db/output/$name.log" &
  await is_sound "$name" "$chief"
  echo "new-replica, $1: counts after $(($(now_ms) - started)) ms, with" \
    "$(($(metric "$name" log_commit_position) - $(metric "$name" log_floor_position))) entries in $(megabytes "$db/$name") MB"
}

experiment_new_replica() {
  time_new_replica idle
  beside_load time_new_replica "under load"
}

# Restores one log replica and one projection from the first archive, until they answer. Then runs a command there.
with_restored() (
  local started db=$work/restored port=$((port + 50)) restored
  trap 'stop_children; rm -rf "$work/restored"' EXIT
  sync
  started=$(now_ms)
  "$server" restore --from "$(place 1)" --keys "$work/safe" --dir "$db" --leave-log \
    --logs 1 --projections 1 --base-port "$port" >"$work/restore.log" 2>&1 || fail "$(<"$work/restore.log")"
  restored=$(now_ms)
  "$server" up --dir "$db" >>"$work/restore.log" 2>&1 &
  await answers proj1
  echo "$experiment: answers after $(($(now_ms) - started)) ms, $((restored - started)) of them in the command," \
    "from a store of $(megabytes "$db/proj1") MB"
  "$@"
)

# Copies the newest $1 bytes of the snapshots' files, sixteen at a time as a restore does.
time_plain_copy() {
  local started from=file://$archives
  if ((delay > 0)); then from=$AWS_ENDPOINT_URL; fi
  mkdir "$work/copy"
  find "$archives/records/1/store" -type f -printf '%T@ %s %f\n' | sort -rn |
    awk -v left="$1" -v folder="$from/records/1/store/" 'left > 0 { print folder $3; left -= $2 }' >"$work/pieces"
  sync
  started=$(now_ms)
  xargs -P 16 -n 4 curl -sSf --output-dir "$work/copy" --remote-name-all <"$work/pieces"
  sync -f "$work/copy"
  echo "restore: a plain copy of $(megabytes "$work/copy") MB took $(($(now_ms) - started)) ms"
  rm -r "$work/copy"
}

experiment_restore() {
  await is_archived "$(archive_status .commit_position)"
  echo "restore: $(archive_status '.archived_position - .snapshot_position') entries follow the snapshot"
  with_restored check_answer proj1
  time_plain_copy "$(metric proj1 store_disk_bytes)"
}

print_loss() {
  value "SELECT 'site-loss: lost about ' || ($2 - position) || ' entries, of the last '
    || round($1 - 1000 * extract(epoch FROM time)) || ' ms' FROM daybook.log
    WHERE position = $(grep -oPm 1 '^restored cluster .* to position \K\d+' "$work/restore.log")"
}

# Nothing can follow it, since the model lacks the last writes.
experiment_site_loss() {
  local pids commit killed chief end
  await is_archived "$(archive_status .commit_position)"
  mapfile -t pids < <(nodes '.[].pid')
  chief=$(leader)
  seconds=$((seconds + 60)) start_steady
  end=$((SECONDS + seconds))
  while ((SECONDS < end)); do time_archiving; done >"$work/lags"
  sleep "0.$((RANDOM % 10))"
  commit=$(metric "$chief" log_commit_position) killed=$(now_ms)
  kill -KILL "${pids[@]}" "$load"
  print_lags
  with_restored print_loss "$killed" "$commit"
}

# ---- Caches

# Adds a projection that caches a fifth of the store, and prints its name.
add_cache() {
  local number mib=$(($(metric proj1 store_disk_bytes) / 5 >> 20))
  number=$("$server" member --config "$db" list | awk '/^proj/ { n = substr($1, 5) + 0; if (n > most) most = n } END { print most + 1 }')
  "$server" member --config "$db" add "127.0.0.1:$((port + number - 1))" --cache-mib $((mib > 0 ? mib : 1)) >/dev/null ||
    fail "no cache could be added"
  echo "proj$number"
}

experiment_caches() {
  local rate name what total caches=()
  ((projections > 3)) || fail "caches needs more than 3 projections"
  publish_store
  for name in $(nodes 'map(select(.role == "projection"))[3:][].name'); do
    "$server" member --config "$db" remove "$name" >/dev/null
    caches+=("$(add_cache)")
    start_projection "${caches[-1]}"
  done
  for name in "${caches[@]}"; do await is_current "$name" "$(leader)"; done
  for rate in "${rates[@]}"; do
    start_steady
    take_snapshot
    finish_load caches
  done
  echo -n "caches: each keeps $(($(metric "$name" cache_limit_bytes) / 1000000)) MB, and owns" \
    "$(($(metric "$name" store_disk_bytes) / 1000000)) of $(($(metric proj1 store_disk_bytes) / 1000000));"
  for what in peer_fetches archive_fetches failed_fetches wrong_reads; do
    total=0
    for name in "${caches[@]}"; do total=$((total + $(metric "$name" "cache_${what}_total"))); done
    echo -n " $what $total"
  done
  echo
}

time_new_cache() {
  local name started
  name=$(add_cache) started=$(now_ms)
  start_projection "$name"
  await answers "$name"
  echo "cache-start, $1: first answer after $(($(now_ms) - started)) ms, from a store of" \
    "$(($(metric proj1 store_disk_bytes) / 1000000)) MB and" \
    "$(($(metric "$name" projection_applied_position) - $(metric "$name" cache_snapshot_position))) entries after its snapshot;" \
    "lender $(nodes ".[] | select(.name == \"$name\").cache.lender")"
  "$server" member --config "$db" remove "$name" >/dev/null
}

experiment_cache_start() {
  publish_store
  time_new_cache idle
  is_narrow || run_load "cache-start, filling" --rate "${rates[-1]}" --seconds $((behind / rates[-1] + 1))
  beside_load time_new_cache "under load"
}

# ---- Old reads and old rows

# Prints the one row of the query $1, and how long it took.
timed() { logged_in "$(<"$db/admin.url")" psql -XAtq -c '\timing' -c "$1" | awk 'NR == 1 { row = $0 } END { print row " in " $2 " ms" }'; }

folder_bytes() { du -sb --exclude=store --exclude=snapshots "$1" | cut -f 1; }

# Prints the bytes of a store and of an archive's parts.
reads_totals() {
  settle
  await is_archived "$(archive_status .commit_position)"
  sleep 20 # Small parts that have been joined are deleted by then.
  echo "$(metric proj1 store_disk_bytes) $(folder_bytes "$archives/records/1")"
}

restart_with_small_read_window() {
  stop_children
  sed -i '/^read_window_mib/d; /^\[settings\]/a read_window_mib = 1' "$db/cluster.toml"
  start_cluster
}

experiment_old_reads() {
  local before after made=0 store archive
  restart_with_small_read_window
  start_trimming 0
  read -ra before < <(reads_totals)
  while ((made < reads)); do
    # The load has a thread for each 32 pharmacies at most, and one thread makes some 50,000 lookups a second.
    run_load old-reads --rate 1 --connections 320 --auditors $((rate / 50)) --fixed-horizon --warmup 0 --seconds "$seconds"
    made=$((made + $(jq '[.rounds[].answers_checked] | add' "$work/run.json")))
  done
  read -ra after < <(reads_totals)
  store=$((after[0] - before[0])) archive=$((after[1] - before[1]))
  echo "old-reads: $made reads; bytes each $(calculate "$store / $made") in a store," \
    "$(calculate "$archive / $made") in an archive," \
    "$(calculate "($projections * $store / 2 + $archive) / $made") across the cluster for each of two archives;" \
    "trimmed to $(archive_status .trimmed_position) of $(archive_status .commit_position)"
  experiment_readers
}

experiment_readers() {
  local share id
  for share in {1..5}; do
    id=$(value "SELECT rx_id FROM prescriptions OFFSET $((preload * share / 6)) LIMIT 1")
    echo "old-reads: readers, possible, of another patient: $(timed "SELECT count(*),
      count(*) FILTER (WHERE certainty = 'possible'),
      count(*) FILTER (WHERE statement LIKE '%WHERE patient_id = %' AND parameters[1] <> patient_id::text)
      FROM daybook.readers('prescriptions', '$id'), prescriptions WHERE rx_id = '$id'")"
  done
}

# The keys are a permutation, so every block of a merged run has rows of every age.
experiment_short_diff() {
  local insert="INSERT INTO ledger SELECT n * 2654435761 % 4294967291, n FROM generate_series" next=1 from places=()
  sql 'CREATE TABLE ledger (id BIGINT PRIMARY KEY, amount BIGINT)'
  while ((next <= rows)); do
    sql "$insert($next::bigint, $((next + 99999))) n"
    next=$((next + 100000))
    if ((next > rows * (${#places[@]} + 1) / 8 && ${#places[@]} < 5)); then
      places+=("$(value 'SELECT position FROM daybook.applied')")
      for from in {0..9}; do sql "$insert($((next + from))::bigint, $((next + from))) n"; done
      places[-1]+=", $(value 'SELECT position FROM daybook.applied')" next=$((next + 10))
    fi
  done
  settle
  for from in "${places[@]}"; do
    echo "short-diff: of $((next - 1)) rows in $(metric proj1 store_runs) runs, $(timed "SELECT count(*) FROM diff('ledger', $from)")"
  done
  echo "short-diff: a whole scan, $(timed 'SELECT count(amount) FROM ledger');" \
    "$(calculate "$(metric proj1 store_disk_bytes) / $(metric proj1 store_versions)") bytes a version"
}

# shellcheck shell=bash disable=SC2154 # scripts/benchmark sources this, and has the settings.
# The experiments with large writes.

# Makes the table $1 with $2 rows, unless it is there. Its patients are in no order.
fill_table() {
  local from
  [[ $(value "SELECT to_regclass('$1') IS NULL") == t ]] || return 0
  sql "CREATE TABLE $1 (id BIGINT PRIMARY KEY, patient BIGINT, drug TEXT, n INT, doubled INT)"
  for ((from = 1; from <= $2; from += 250000)); do
    sql "INSERT INTO $1 SELECT g, g * 2654435761 % 5000011, 'drug ' || g % 1000, 0, 0
      FROM generate_series($from::bigint, least($2, $from + 249999)) g"
  done
  settle
}

expect() { [[ $(value "$1") == "$2" ]] || fail "WRONG ANSWER: $1 gives $(value "$1"), not $2"; }

experiment_bulk_update() {
  local each at started took before writers count=500000
  fill_table stock $count
  for each in "${rates[@]}"; do
    before=$(value 'SELECT sum(n) FROM stock')
    rm -f "$work"/small.*
    logged_in "$(url_of proj1)" pgbench -n -M prepared -c 64 -j 4 -R "$each" -T "$seconds" -l --log-prefix "$work/small" -f - \
      <<<"\\set id random(1, $count)"$'\nUPDATE stock SET n = n + 1 WHERE id = :id' >"$work/pgbench.log" 2>&1 &
    writers=$!
    sleep 2
    started=$(now_ms)
    at=$(logged_in "$(url_of "$last")" psql -XAtq -c 'UPDATE stock SET doubled = n * 2' -c 'SHOW daybook.position' -v ON_ERROR_STOP=1)
    took=$(($(now_ms) - started))
    ! is_gone $writers || fail "the small writers ended first; give more --seconds"
    wait $writers || fail "a small writer failed: $(tail -n 3 "$work/pgbench.log")"
    expect "SELECT count(*) FROM stock AS OF POSITION $at WHERE doubled = n * 2" $count
    expect "SELECT sum(n) - $before FROM stock" "$(cat "$work"/small.* | wc -l)"
    echo "bulk-update: $count rows in $took ms, beside $each writes of them a second, whose longest took" \
      "$(awk '$3 > most { most = $3 } END { printf "%.0f", most / 1000 }' "$work"/small.*) ms"
  done
}

change_in_parts() {
  local started before
  before=$(value 'SELECT n FROM fills WHERE id = 1') started=$(now_ms)
  sql "CALL daybook.in_parts('raise from $before', 'UPDATE fills SET n = n + 1')"
  echo "in-parts: $rows rows in $(($(now_ms) - started)) ms"
  ! is_gone "$load" || echo "in-parts: THE LOAD ENDED FIRST; give more --seconds"
  until is_gone "$load"; do sleep 0.2; done
  expect "SELECT count(*) FROM fills WHERE n = $before + 1" "$rows"
}

experiment_in_parts() {
  flags+=(--fixed-horizon) # The load moves no horizon beside another table.
  fill_table fills "$rows"
  under_load in-parts change_in_parts
}

experiment_index() {
  local started took
  fill_table fills "$rows"
  started=$(now_ms)
  sql 'CREATE INDEX by_patient ON fills (patient)'
  took=$(($(now_ms) - started))
  expect 'SELECT count(*) FROM fills WHERE patient < 1000' "$(value 'SELECT count(*) FROM fills WHERE patient + 0 < 1000')"
  sql 'DROP INDEX by_patient'
  echo "index: $rows rows in $took ms, $((rows * 1000 / took)) a second"
}

#!/usr/bin/env bash
# Usage: dispense.sh WRITER READER REQUEST_ID RX_ID. Prints the write's position and the fills.
set -euo pipefail
writer=$1 reader=$2 request_id=$3 rx_id=$4

write() {
  LC_ALL=C psql "$writer" -XAtq -v ON_ERROR_STOP=1 -v VERBOSITY=verbose \
    -v id="$request_id" -v rx="$rx_id" <<'SQL'
BEGIN;
SET LOCAL daybook.request_id = :'id';
UPDATE rx SET fills = fills + 1 WHERE rx_id = :'rx';
COMMIT \; SHOW daybook.position;
SQL
}
errors=$(mktemp) tries=0
trap 'rm "$errors"' EXIT
until token=$(write 2>"$errors"); do
  ((++tries < 20)) || { cat "$errors" >&2; exit 1; }
  if [[ $(head -1 "$errors") =~ ^(psql:[^ ]* )?"ERROR:  YD004:" ]]; then
    request_id=$(sed -n 's/^DETAIL:  //p' "$errors")
  fi
  sleep 0.1
done
psql "$reader" -XAtq -v ON_ERROR_STOP=1 -v token="$token" -v rx="$rx_id" <<'SQL'
SELECT :token, fills FROM rx AT LEAST POSITION :token WHERE rx_id = :'rx';
SQL

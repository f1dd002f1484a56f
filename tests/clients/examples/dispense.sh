#!/usr/bin/env bash
# Usage: dispense.sh WRITER READER REQUEST_ID RX_ID. Prints the write's position and the fills.
set -euo pipefail
writer=$1 reader=$2 request_id=$3 rx_id=$4

write() {
  psql "$writer" -XAtq -v ON_ERROR_STOP=1 -v id="$request_id" -v rx="$rx_id" <<'SQL'
BEGIN;
SET LOCAL daybook.request_id = :'id';
UPDATE rx SET fills = fills + 1 WHERE rx_id = :'rx';
COMMIT \; SHOW daybook.position;
SQL
}
token=$(write || write || write)
psql "$reader" -XAtq -v ON_ERROR_STOP=1 -v token="$token" -v rx="$rx_id" <<'SQL'
SELECT :token, fills FROM rx AT LEAST POSITION :token WHERE rx_id = :'rx';
SQL

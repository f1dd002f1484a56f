#!/bin/sh
# Rewrites each file of cases with the answers of the PostgreSQL that psql connects to (PGHOST and
# so on). The database must have the locale C.UTF-8. Usage: record.sh FILE...
set -eu
for file in "$@"; do
    cut -f1 "$file" | psql -XqAt -v ON_ERROR_STOP=1 -f "$(dirname "$0")/record.sql" >"$file.new"
    mv "$file.new" "$file"
done

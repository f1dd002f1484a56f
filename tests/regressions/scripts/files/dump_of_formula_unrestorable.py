"""A formula that PostgreSQL does not take as immutable is accepted, and its dump does not restore.

Promise: P170, and docs/formulas.md: what depends on a setting only in PostgreSQL "is refused too, so that a dump restores there".
Steps: use such a cast in a generated column or an index. Run pg_dump, and pg_restore into PostgreSQL 15.
Expected: 42P17 for the definition, as for the same cast of one column's value, or a restore.
Got: it is accepted, pg_dump exits with 0, and pg_restore stops at the table or the index.
CONTROL=1 leaves out the casts.
"""

import os

from dumping import unrestored
from rig import run

CONTROL = os.environ.get("CONTROL") == "1"
TEXTS, TEXT = ("", "") if CONTROL else ("::text[]", "::text")
CASES = {
    "enums": "CREATE TYPE flag AS ENUM ('cold'); CREATE TABLE rx (flags flag[],"
    f" is_cold bool GENERATED ALWAYS AS ('cold' = ANY (flags{TEXTS})) STORED)",
    "dates": "CREATE TABLE rx (days date[],"
    f" is_first bool GENERATED ALWAYS AS ('2027-01-01' = ANY (days{TEXTS})) STORED)",
    "constant": f"CREATE TABLE rx (day date); CREATE INDEX ON rx (day) WHERE day > '2027-01-01'{TEXT}::date",
}

run(lambda: unrestored(CASES))

"""A write is acknowledged, and the value can never be read again.

Steps: store a JSON or array value that a query has built. Each row is well under the 16 MiB limit.
Expected: the INSERT is refused, or the value can be read, now and in the past.
Got: INSERT 0 1. Then every SELECT of the column, AS OF and history() fail with 54000, on every projection.
The functions that build these values skip the limits that reading a stored cell applies.
"""

import psycopg
from rig import Cluster, run

DEEP = "[" * 200 + "]" * 200
CASES = {
    "json_agg of 2,200,000 digits (6.6 MB)": (
        "json",
        "json_agg(g % 10) FROM generate_series(1, 2200000) g",
    ),
    "json_build_array around 200 levels": ("json", f"json_build_array('{DEEP}'::json)"),
    "ARRAY(SELECT ...) of 3,000,000 booleans": (
        "boolean[]",
        "ARRAY(SELECT true FROM generate_series(1, 3000000))",
    ),
    "ARRAY(SELECT ...) of 5,000 tiny numerics": (
        "numeric[]",
        "ARRAY(SELECT 1e-16383 FROM generate_series(1, 5000))",
    ),
}


def check() -> list[str]:
    wrong = []
    with Cluster(projections=2) as c:
        writer, reader = c.connect("proj1"), c.connect("proj2")
        for n, (name, (kind, value)) in enumerate(CASES.items()):
            writer.execute(f"CREATE TABLE t{n} (id int PRIMARY KEY, v {kind})")
            try:
                writer.execute(f"INSERT INTO t{n} SELECT 1, {value}")
            except psycopg.errors.ProgramLimitExceeded:
                continue
            position = writer.info.parameter_status("daybook.position")
            failures = []
            for source in (f"t{n}", f"t{n} AS OF POSITION {position}", f"history('t{n}')"):
                try:
                    reader.execute(f"SELECT v IS NULL FROM {source}").fetchall()
                except psycopg.Error as error:
                    failures.append(f"{error.sqlstate} {error.diag.message_primary}")
            if failures:
                wrong.append(
                    f"{name}: the INSERT succeeded, and {len(failures)} of 3 reads failed: {failures[0]}"
                )
    return wrong


run(check)

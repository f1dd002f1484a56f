"""A grouped query needs memory for each group in which an expression fails, though groups spill (R128; docs/reports.md).

Steps: `query_memory_mib` is 128. Of 600,000 codes, nine in ten are no number. Group the rows with `code::int > 0`, and join the groups to the numeric codes.
Expected: 60000, as with the default memory. Got: 54000. CONTROL=1 keeps the default memory.
"""

import os

import psycopg
from rig import Cluster, run

QUERY = """SELECT count(*) FROM (SELECT code, max(id) FROM fill WHERE code::int > 0 GROUP BY code) z
JOIN (SELECT (g * 10)::text AS code FROM generate_series(1, 60000) g) k USING (code)"""


def small(c: Cluster) -> None:
    lines = [
        it for it in c.config.read_text().splitlines() if not it.startswith("query_memory_mib")
    ]
    lines.insert(lines.index("[settings]") + 1, "query_memory_mib = 128")
    c.config.write_text("\n".join(lines) + "\n")


def check() -> list[str]:
    wrong = []
    with (
        Cluster(before_start=None if os.environ.get("CONTROL") == "1" else small) as c,
        c.connect() as db,
    ):
        db.execute("CREATE TABLE fill (id int PRIMARY KEY, code text)")
        for n in range(0, 600_000, 50_000):
            db.execute(
                f"INSERT INTO fill SELECT g, CASE WHEN g % 10 = 0 THEN '' ELSE 'RX-' END || g FROM generate_series({n + 1}, {n + 50_000}) g"
            )
        for _ in range(3):
            try:
                assert db.execute(QUERY).fetchall() == [(60000,)]
            except psycopg.Error as error:
                wrong.append(f"expected 60000, got {error.sqlstate}: {error.diag.message_primary}")
    return wrong


run(check)

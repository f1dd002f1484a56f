"""Under row security, a join on a cast that fails takes the square of the tables' size before it gives its error (docs/sql.md, "When an expression fails"; P215).

Steps: two tables of 50,000 rows, one under a policy that shows every row. Join them on `code::int`, where no code is a number, and group or sort.
`query_disk_mib` is 1024 and the timeout 20 s, only to keep the script small.
Expected: at once, 22P02 or the refusal that has it as its detail, as for a role under no policy.
Got: 57014, or 54000 for the disk. It tries 2.5 billion pairs, and the sort spills them.
CONTROL=1 leaves out the policy.
"""

import os
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
JOIN = "FROM fill JOIN rx ON rx.id = fill.code::int"


def small_disk(c: Cluster) -> None:
    lines = [it for it in c.config.read_text().splitlines() if not it.startswith("query_disk_mib")]
    lines.insert(lines.index("[settings]") + 1, "query_disk_mib = 1024")
    c.config.write_text("\n".join(lines) + "\n")


def check() -> list[str]:
    wrong = []
    with Cluster(before_start=small_disk) as c, c.connect() as db:
        db.execute("""CREATE ROLE ana LOGIN PASSWORD 'pw'; CREATE TABLE rx (id int PRIMARY KEY, drug text); CREATE TABLE fill (id int PRIMARY KEY, shop int, code text);
            INSERT INTO rx SELECT g, 'd' || g % 10 FROM generate_series(1, 50000) g; INSERT INTO fill SELECT g, 1, 'RX-' || g FROM generate_series(1, 50000) g;
            GRANT SELECT ON rx, fill TO ana""")
        if not CONTROL:
            db.execute(
                "ALTER TABLE fill ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON fill USING (shop = 1)"
            )
        ana = c.connect(user="ana", password="pw")
        ana.execute("SET statement_timeout = '20s'")
        for query in [f"SELECT drug, count(*) {JOIN} GROUP BY 1", f"SELECT * {JOIN} ORDER BY drug"]:
            began = time.monotonic()
            try:
                ana.execute(query)
            except psycopg.Error as error:
                is_refusal = error.sqlstate == "54000" and (
                    error.diag.message_detail or ""
                ).startswith("invalid input syntax for type integer")
                if not (error.sqlstate == "22P02" or is_refusal):
                    wrong.append(
                        f"{query}: expected 22P02, got {error.sqlstate} after {time.monotonic() - began:.0f} s: {error.diag.message_primary}"
                    )
    return wrong


run(check)

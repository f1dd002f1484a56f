"""pgbench, JDBC's batches and psycopg's pipelines each send 200 whole transactions of prepared writes.
Expected: every write is saved once, and by the projection's metric most took the straight path.
"""

import re
import subprocess
import urllib.request
from collections import Counter
from collections.abc import Callable

from rig import Cluster, run
from tries import java

COUNT = 200
# Drivers prepare a statement only after a few uses, and a busy machine may delay a part of a request.
LEAST = COUNT // 2
INSERT = "INSERT INTO dispensings (rx, lot) VALUES ({}, {})"
UPDATE = "UPDATE prescriptions SET fills = fills + 1 WHERE rx = {}"
LABEL = "SELECT set_config('daybook.request_id', {}, true), set_config('daybook.reason', 'refill', true)"

PGBENCH = f"""\\set rx random(1, 1000)
\\set lot random(1, 1000000000000000)
\\startpipeline
BEGIN;
{LABEL.format(":lot")};
{INSERT.format(":rx", ":lot")};
{UPDATE.format(":rx")};
COMMIT;
\\endpipeline
"""

JDBC = f"""
PreparedStatement insert = db.prepareStatement("{INSERT.format("?", "?")}");
for (long lot = 0; lot < {COUNT} * 10; lot++) {{
  insert.setInt(1, 1);
  insert.setLong(2, -1 - lot);
  insert.addBatch();
  if (lot % 10 == 9) insert.executeBatch();
}}
"""


def paths(c: Cluster) -> Counter[str]:
    with urllib.request.urlopen(f"http://127.0.0.1:{c.ports['proj1']}/metrics") as page:
        lines = re.findall(
            r'^daybook_sql_requests_total\S*"(\w+)"} (\d+)', page.read().decode(), re.MULTILINE
        )
    return Counter({name: int(count) for name, count in lines})


def by_pgbench(c: Cluster) -> None:
    command = ["pgbench", "-n", "-M", "prepared", "-f", "-", "-t", str(COUNT), c.conninfo()]
    subprocess.run(command, input=PGBENCH, text=True, check=True, capture_output=True)


def by_jdbc(c: Cluster) -> None:
    java(c, JDBC)


def by_psycopg(c: Cluster) -> None:
    with c.connect() as db:
        for rx in range(1, COUNT + 1):
            with db.pipeline():
                db.execute(INSERT.format("%s", "%s"), [rx, 0])
                db.execute(UPDATE.format("%s"), [rx])


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE prescriptions (rx INT PRIMARY KEY, fills INT)")
        db.execute("INSERT INTO prescriptions SELECT g, 0 FROM generate_series(1, 1000) g")
        db.execute(
            "CREATE TABLE dispensings (rx INT REFERENCES prescriptions, lot BIGINT, PRIMARY KEY (rx, lot))"
        )
        wrong = []
        drivers: list[Callable[[Cluster], None]] = [by_pgbench, by_jdbc, by_psycopg]
        for send in drivers:
            before = paths(c)
            send(c)
            taken = paths(c) - before
            print(send.__name__, dict(taken))
            if taken["straight"] < LEAST:
                wrong.append(
                    f"{send.__name__}: expected {LEAST} straight requests, but got {dict(taken)}"
                )
        saved = db.execute(
            "SELECT count(*), (SELECT sum(fills) FROM prescriptions) FROM dispensings"
        ).fetchone()
        expected = (12 * COUNT, 2 * COUNT)
        return wrong + [f"expected {expected} rows and fills, but got {saved}"] * (
            saved != expected
        )


run(check)

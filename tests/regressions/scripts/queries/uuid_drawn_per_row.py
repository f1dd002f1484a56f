"""A one-row subquery with gen_random_uuid() gives a new value to each row that it is joined to.

Steps: give three prescriptions one new batch id, drawn in a subquery, a VALUES list or a function in FROM.

Expected, as in PostgreSQL: one id for all three rows. A refusal is right too.
Got: three ids. With the subquery written first there is one, so the plan decides what is stored.
"""

import psycopg
from rig import Cluster, run

SOURCES = [
    "rx, (SELECT gen_random_uuid() AS id) b",
    "rx LEFT JOIN (SELECT gen_random_uuid() AS id) b ON true",
    "rx CROSS JOIN (VALUES (gen_random_uuid())) b (id)",
    "rx CROSS JOIN gen_random_uuid() b (id)",
    "(SELECT gen_random_uuid() AS id) b, rx",
]
WRITES = [f"INSERT INTO item SELECT b.id, rx.id FROM {source}" for source in SOURCES]
WRITES.append("UPDATE rx SET batch = b.id FROM (SELECT gen_random_uuid() AS id) b")


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        db = c.connect()
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, batch uuid); INSERT INTO rx VALUES (1), (2), (3)"
        )
        db.execute("CREATE TABLE item (batch uuid, rx int)")
        for write in WRITES:
            try:
                batches = set(db.execute(f"{write} RETURNING batch").fetchall())
            except psycopg.NotSupportedError:
                continue
            if len(batches) != 1:
                wrong.append(f"{write}: expected one batch id, got {len(batches)}")
    return wrong


run(check)

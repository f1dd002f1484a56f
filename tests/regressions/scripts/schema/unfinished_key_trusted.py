"""A primary key whose build was interrupted is reported, and used, as if it held.

Steps: a table has two rows with one id. Its projection is killed during ALTER TABLE ... ADD PRIMARY KEY. Then, on another
table, it is killed during a CREATE INDEX that has a request id, and the request is sent again.
Expected: the catalogs do not vouch for the key, queries do not rely on it, and a retry that succeeds has finished the index.
Got: pg_constraint says validated and information_schema says enforced, beside duplicates; GROUP BY id gives one id twice;
diff() shows an update that never happened; the ALTER cannot be repeated. The retry says CREATE INDEX, and the index stays unused.
"""

import contextlib
import threading

import psycopg
from rig import Cluster, run, wait_for

UNFINISHED = "SELECT count(*) FROM pg_index WHERE indrelid = '{}'::regclass AND NOT indisvalid"


def interrupt(c: Cluster, db: psycopg.Connection, table: str, *statements: str) -> None:
    def send() -> None:
        with contextlib.suppress(psycopg.Error):
            doomed = c.connect("proj2")
            for statement in statements:
                doomed.execute(statement)

    sender = threading.Thread(target=send)
    sender.start()
    wait_for(
        "the build",
        lambda: db.execute(UNFINISHED.format(table)).fetchall() == [(1,)] or not sender.is_alive(),
    )
    c.kill("proj2")
    sender.join()
    c.start("proj2")
    c.settle()


def rows(db: psycopg.Connection, query: str) -> list[tuple[object, ...]]:
    try:
        return db.execute(query).fetchall()
    except psycopg.Error:
        return []


def check() -> list[str]:
    wrong = []
    with Cluster(projections=2) as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id int NOT NULL, n int); CREATE TABLE fill (id int PRIMARY KEY, n int)"
        )
        for table in "rx", "fill":
            db.execute(f"INSERT INTO {table} SELECT g, 0 FROM generate_series(1, 400000) g")
        db.execute("INSERT INTO rx VALUES (400000, 1)")
        first = db.info.parameter_status("daybook.position")
        db.execute("DELETE FROM rx WHERE id = 400000 AND n = 0; INSERT INTO rx VALUES (400000, 5)")
        diff = f"SELECT id, n, _op FROM diff('rx', {first}, {db.info.parameter_status('daybook.position')}) ORDER BY n"
        before = rows(db, diff)

        interrupt(c, db, "rx", "ALTER TABLE rx ADD PRIMARY KEY (id)")
        if rows(
            db,
            "SELECT 1 FROM pg_constraint WHERE conrelid = 'rx'::regclass AND contype = 'p' AND convalidated",
        ):
            wrong.append(
                "pg_constraint shows a validated primary key on rx(id), while two rows have id 400000"
            )
        if (
            len(groups := rows(db, "SELECT id, n, count(*) FROM rx WHERE id = 400000 GROUP BY id"))
            > 1
        ):
            wrong.append(f"GROUP BY id should be refused or give one group, and gave {groups}")
        if (after := rows(db, diff)) != before:
            wrong.append(f"a diff gave {before}, and with the unfinished key gives {after}")

        request = ["SET daybook.request_id = 'index-1'", "CREATE INDEX fill_n ON fill (n)"]
        interrupt(c, db, "fill", *request)
        with contextlib.suppress(psycopg.Error):
            for statement in request:
                db.execute(statement)
            if rows(db, UNFINISHED.format("fill")) != [(0,)]:
                wrong.append("a retry of CREATE INDEX succeeded, and the index is still unfinished")
    return wrong


run(check)

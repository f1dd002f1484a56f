"""Work in parts that 0.6.0 began by hidden keys goes on after the upgrade, and can take a key twice.

Steps: 0.6.0 begins four works under an added primary key, which stop at a bad row. One projection is upgraded, and
the other finishes one of them. Then every node is upgraded, and each call is sent again.
Expected: the query that `status` prints names the unfinished ones that go by hidden keys. Those get 22023 with their
parts' positions, and write nothing. The one that goes by the key finishes. Got: no name, and all go on.
"""

import os

import psycopg
import rig
from rig import Cluster, daybook, run, wait_for
from work_names import names_in

NEW, OLD = rig.DAYBOOK, os.environ["DAYBOOK_SIXTH"]
WORKS = {
    "billing": "INSERT INTO billed SELECT id, 1 / days FROM dose ON CONFLICT DO NOTHING",
    "raising": "UPDATE dose SET id = id, n = n + 1 / days",
    "in time": "INSERT INTO spare SELECT id, 1 / days FROM dose ON CONFLICT DO NOTHING",
    "by key": "INSERT INTO spare SELECT id, 1 / days FROM dose",
}


def call(db: psycopg.Connection, name: str) -> str:
    try:
        [(rows,)] = db.execute(f"CALL daybook.in_parts('{name}', $${WORKS[name]}$$)")
        return str(rows)
    except psycopg.Error as error:
        return f"{error.sqlstate} {error.diag.message_detail}"


def check() -> list[str]:
    rig.DAYBOOK = OLD
    with Cluster(projections=2) as c:

        def upgrade(*names: str) -> None:
            c.stop(*names)
            c.start(*names)
            c.settle()

        def is_named(*names: str) -> bool:
            said = daybook("status", "--config", c.config).stdout
            with c.connect() as reader:
                return names_in(said, reader) == sorted(names)

        db = c.connect("proj2")
        db.execute("""CREATE TABLE dose (id int, n int, days int);
            CREATE TABLE billed (id int, n int); CREATE TABLE spare (id int, n int);
            INSERT INTO dose SELECT g, 0, (g <> 2000)::int FROM generate_series(1, 3000) g""")
        db.execute("ALTER TABLE dose ADD PRIMARY KEY (id)")
        assert all(call(db, name).startswith("40003") for name in WORKS)
        db.execute("UPDATE dose SET days = 1 WHERE id = 2000")

        rig.DAYBOOK = NEW
        upgrade("proj1")
        wait_for("three names", lambda: is_named("billing", "raising", "in time"))
        assert call(db, "in time") == "3000"
        db.close()
        upgrade("proj2", "log1")
        wait_for("two names", lambda: is_named("billing", "raising"))

        db, wrong = c.connect(), []
        for name, table in ("billing", "billed"), ("raising", "dose"):
            parts = f"SELECT DISTINCT _position FROM {table} WHERE n = 1 ORDER BY 1"
            before = db.execute(parts).fetchall()
            got, positions = call(db, name), ", ".join(str(it) for (it,) in before)
            is_refused = got.startswith("22023") and got.endswith(f"positions {positions}.")
            if not is_refused or db.execute(parts).fetchall() != before:
                wrong.append(f"{name} got {got}")
        return wrong + ["the work by key did not finish"] * (call(db, "by key") != "3000")


run(check)

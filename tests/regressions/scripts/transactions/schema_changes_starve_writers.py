"""A client that keeps changing its own table's schema stops the longer writes to every other table.

Steps: a role that owns one table calls setval on that table's sequence a hundred times a second. Another client inserts
50,000 rows into an unrelated table, which takes a fraction of a second.
Expected: the insert commits. Nothing that it reads or writes has changed.
Got: YD003 on every try, with a message about rows that others change. LOCK TABLE, which the hint advises, does not help.
"""

import threading

import psycopg
from rig import Cluster, run

INSERT = "INSERT INTO rx SELECT g, 0 FROM generate_series(1, 50000) g ON CONFLICT (id) DO UPDATE SET n = 1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int); CREATE TABLE own (id serial)")
        db.execute(
            "CREATE ROLE clerk LOGIN PASSWORD 'a long password'; ALTER TABLE own OWNER TO clerk"
        )
        db.execute(INSERT)
        clerk, done = c.connect(user="clerk", password="a long password"), threading.Event()

        def change() -> None:
            while not done.wait(0.01):
                try:
                    clerk.execute("SELECT setval('own_id_seq', 1)")
                except psycopg.Error:
                    continue

        changer = threading.Thread(target=change)
        changer.start()
        for name, script in (
            ("a write", INSERT),
            ("a write under LOCK TABLE", f"LOCK TABLE rx; {INSERT}"),
        ):
            try:
                db.execute(script)
            except psycopg.Error as error:
                wrong.append(f"{name} got {error.sqlstate}: {error.diag.message_primary}")
        done.set()
        changer.join()
    return wrong


run(check)

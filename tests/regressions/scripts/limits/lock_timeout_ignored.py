"""lock_timeout is accepted and has no effect.

Steps: one session holds LOCK TABLE. Another sets lock_timeout to 200 ms, and then writes or locks a row.

Expected, as in PostgreSQL: an error (55P03) after about 200 ms. Refusing the setting is right too.
Got: it waits for the whole daybook.wait_limit of 5 s, and gets YD003.
"""

import time

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        holder, waiter = c.connect(), c.connect()
        holder.execute(
            "CREATE TABLE stock (id int PRIMARY KEY, on_hand int); INSERT INTO stock VALUES (7, 42)"
        )
        try:
            waiter.execute("SET lock_timeout = '200ms'")
        except psycopg.NotSupportedError:
            return []
        holder.execute("BEGIN; LOCK TABLE stock")
        for statement in [
            "UPDATE stock SET on_hand = 41 WHERE id = 7",
            "SELECT * FROM stock FOR UPDATE",
        ]:
            started, outcome = time.monotonic(), "success"
            try:
                with waiter.transaction():
                    waiter.execute(statement)
            except psycopg.Error as error:
                outcome = f"{error.sqlstate} {error.diag.message_primary}"
            if (waited := time.monotonic() - started) > 3:
                wrong.append(
                    f"{statement}: expected to wait 0.2 s, waited {waited:.1f} s for: {outcome}"
                )
    return wrong


run(check)

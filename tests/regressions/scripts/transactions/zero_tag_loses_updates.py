"""Concurrent updates of one row are acknowledged and lost, if the hash of its key starts with 32 zero bits.

One key in 2^32 has such a hash. In a cluster's first table, the integer key 1934945756 is one.

Steps: no fault. (1) The row is updated twice. A transaction reads it, another client changes it, and the first writes what it
read plus one, and commits. (2) Eight clients, on two projections, each send `SET fills = fills + 1` 200 times.
Expected: (1) 40001. (2) `fills` has grown by the number of acknowledged updates.
Got: (1) both commit, and the other client's write is gone. (2) Hundreds of acknowledged updates are missing.
CONTROL=1 uses the next id, 1934945757.
"""

import os
import threading

import psycopg
from rig import Cluster, run

ID = 1934945756 + (os.environ.get("CONTROL") == "1")


def check() -> list[str]:
    wrong = []
    with Cluster(logs=3, projections=2) as c, c.connect("proj1") as one, c.connect("proj2") as two:
        one.execute("CREATE TABLE rx (id int PRIMARY KEY, fills int)")
        if one.execute("SELECT daybook.table_id('rx')").fetchone() != (256,):
            raise RuntimeError("the id was chosen for a table whose space is 256")

        def fills(db: psycopg.Connection) -> int:
            return db.execute("SELECT fills FROM rx WHERE id = %s", [ID]).fetchall()[0][0]

        one.execute("INSERT INTO rx VALUES (%s, 0)", [ID])
        one.execute("UPDATE rx SET fills = 0 WHERE id = %s", [ID])
        one.execute("BEGIN")
        seen = fills(one)
        two.execute("UPDATE rx SET fills = 100 WHERE id = %s", [ID])
        try:
            one.execute("UPDATE rx SET fills = %s WHERE id = %s", [seen + 1, ID])
            one.execute("COMMIT")
            wrong.append(
                f"a transaction read {seen}, another wrote 100, and the first still committed {fills(two)}"
            )
        except psycopg.errors.SerializationFailure:
            one.execute("ROLLBACK")

        before, acknowledged = fills(one), []

        def add(projection: str) -> None:
            with c.connect(projection) as db:
                for _ in range(200):
                    acknowledged.append(
                        db.execute("UPDATE rx SET fills = fills + 1 WHERE id = %s", [ID]).rowcount
                    )

        clients = [threading.Thread(target=add, args=[c.projections[n % 2]]) for n in range(8)]
        for client in clients:
            client.start()
        for client in clients:
            client.join()
        if len(acknowledged) != 1600:
            raise RuntimeError("a client failed")
        if (grown := fills(one) - before) != sum(acknowledged):
            wrong.append(
                f"{sum(acknowledged)} increments were acknowledged, and the row grew by {grown}"
            )
    return wrong


run(check)

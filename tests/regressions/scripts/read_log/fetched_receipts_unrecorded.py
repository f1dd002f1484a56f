"""At default settings, receipts fetched from a cursor leave before their records commit, if an error follows in the request.

Steps: five log replicas. A role declares a cursor that gives one receipt for each prescription. Three replicas die. The role
sends `MOVE 695 IN c; FETCH 5 FROM c; FETCH 1 FROM nope`. Then its projection's disk is lost, and all restart.
CONTROL=1 leaves out the statement that fails.
Expected: no receipt, since no majority can hold its record (P86; read-log.md's first paragraph).
Got: five receipts, no reader and no gap.
"""

import os
import shutil
import time

import psycopg
from psycopg import pq
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def rows_of(db: psycopg.Connection, sql: str) -> list[bytes]:
    """The rows that arrive, whether or not an error follows them."""
    rows: list[bytes] = []
    try:
        db.pgconn.send_query(sql.encode())
        while (result := db.pgconn.get_result()) is not None:
            if result.status == pq.ExecStatus.TUPLES_OK:
                rows += [result.get_value(n, 0) or b"" for n in range(result.ntuples)]
    except psycopg.OperationalError:
        pass
    return rows


def check() -> list[str]:
    with Cluster(logs=5, projections=2) as c, c.connect() as admin:
        admin.execute("CREATE TABLE rx (id int PRIMARY KEY, drug text)")
        admin.execute("CREATE ROLE ann LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO ann")
        admin.execute(
            "INSERT INTO rx SELECT g, 'drug-' || g || '-' || repeat('x', 300) FROM generate_series(1, 700) g"
        )
        ann = c.connect("proj2", user="ann", password="pw")
        receipt = "daybook.receipt('SELECT drug FROM rx WHERE id = $1', ARRAY[g::text], NULL)"
        ann.execute(
            f"DECLARE c CURSOR WITH HOLD FOR SELECT {receipt} FROM generate_series(1, 700) g".encode()
        )
        time.sleep(2)
        leader = c.leader()
        dead = [name for name in c.logs if name != leader][:3]
        c.kill(*dead)
        shown = rows_of(
            ann, "MOVE 695 IN c; FETCH 5 FROM c" + ("" if CONTROL else "; FETCH 1 FROM nope")
        )
        assert not shown or b"drug-700-" in shown[-1], shown[-1]
        c.kill("proj2")
        shutil.rmtree(c.dir / "proj2")
        c.start("proj2", *dead)
        c.settle()
        with c.connect() as db:
            readers = db.execute(
                "SELECT role, certainty FROM daybook.readers('rx', '700') WHERE role IS DISTINCT FROM 'admin'"
            ).fetchall()
        print(f"{len(shown)} receipts shown; readers of the last: {readers}")
        if not shown:
            return []
        return [f"ann was shown prescription 700 with no majority, and readers() gives {readers}"]


run(check)

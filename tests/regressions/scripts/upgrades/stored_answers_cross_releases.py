"""A request's stored rows are repeated by another release than the one that stored them (P14, P141).

Needs DAYBOOK_SIXTH, the binary of 0.6.0.
Steps: one of two projections is upgraded. A clerk commits requests that read, on each. She loses a table
that they never read, and later the one that they did.
Expected: both projections give her the rows, and then both give 40003.
CONTROL=1 runs 0.6.0 on both.
"""

import os

import psycopg
import rig
from rig import Cluster, run

OLD = os.environ["DAYBOOK_SIXTH"]
NEW = OLD if os.environ.get("CONTROL") == "1" else rig.DAYBOOK
SCHEMA = """CREATE TABLE rx (n int); CREATE TABLE other (n int); INSERT INTO rx VALUES (7);
    CREATE VIEW shown AS SELECT n FROM rx WHERE n > 0;
    CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT ALL ON rx, other, shown TO clerk"""
READS = ["SELECT n FROM rx", "SELECT n FROM shown", "UPDATE rx SET n = 7 RETURNING n"]


def ask(c: Cluster, node: str, request: str, sql: str) -> object:
    with c.connect(node, user="clerk", password="pw") as db:
        try:
            with db.transaction():
                db.execute(
                    f"SET LOCAL daybook.request_id = '{request}'; INSERT INTO other VALUES (1)"
                )
                return db.execute(sql).fetchall()
        except psycopg.Error as error:
            return error.sqlstate


def check() -> list[str]:
    rig.DAYBOOK, wrong = OLD, []
    with Cluster(projections=2) as c:
        rig.DAYBOOK = NEW
        c.stop("proj1")
        c.start("proj1")
        c.settle()
        for change, expected in [
            (SCHEMA, [(7,)]),
            ("REVOKE SELECT ON other FROM clerk; UPDATE rx SET n = 8", [(7,)]),
            ("REVOKE SELECT ON rx, shown FROM clerk", "40003"),
        ]:
            c.connect().execute(change)
            for nodes in (c.projections, c.projections[::-1]):
                wrong += [
                    f"{sql}, stored by {nodes[0]}: expected {expected} on {node}, got {got}"
                    for sql in READS
                    for node in nodes
                    if (got := ask(c, node, nodes[0] + sql, sql)) != expected
                ]
    return wrong


run(check)

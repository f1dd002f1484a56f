"""A true repeat gets 22023 if its first try had the feed's new 55000.

Steps: under a request id: read t; another session changes t, at p; SAVEPOINT; the feed from p (55000); ROLLBACK TO;
the other session changes t back; INSERT; COMMIT. Send the same statements again under that id.
Expected (docs/retries.md): the first try's answers. Got: 22023, "was used for different statements". Before, both tries got YD001.
CONTROL=1 has the other session change another row.
"""

import os

import psycopg
from rig import Cluster, run

ROW = 2 if os.environ.get("CONTROL") == "1" else 1


def check() -> list[str]:
    with Cluster() as c, c.connect() as a, c.connect() as b:
        b.execute(
            "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0); CREATE TABLE o (n int)"
        )
        answers = []
        for is_first in (True, False):
            a.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
            a.execute("SELECT n FROM t WHERE id = 1")
            if is_first:
                b.execute(f"UPDATE t SET n = 1 WHERE id = {ROW}")
                p = b.execute("SHOW daybook.position").fetchone()[0]
            a.execute("SAVEPOINT s")
            try:
                answers.append(
                    a.execute(f"SELECT count(*) FROM daybook.changes({p}, 'o')").fetchall()
                )
            except psycopg.Error as error:
                answers.append(error.sqlstate)
                a.execute("ROLLBACK TO s")
            if is_first:
                b.execute(f"UPDATE t SET n = 0 WHERE id = {ROW}")
            a.execute("INSERT INTO o VALUES (1)")
            a.execute("COMMIT")
        return (
            []
            if answers[0] == answers[1]
            else [f"the first try got {answers[0]}, and its repeat {answers[1]}"]
        )


run(check)

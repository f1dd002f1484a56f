"""A try handles an error in a savepoint, and stalls before its COMMIT. Its sender goes to another projection, closes the id and commits under the next.
Expected: the stalled COMMIT then fails, and there is one sale. CONTROL=1 has no other try, so that it commits.
"""

from contextlib import suppress

import psycopg
from rig import Cluster, run
from tries import CONTROL, Db, answer, by_psycopg, differs


def work(db: Db) -> None:
    db.execute("INSERT INTO sales VALUES (1)")
    with suppress(psycopg.errors.UniqueViolation), db.transaction():
        db.execute("INSERT INTO tags VALUES (1)")


def check() -> list[str]:
    with Cluster(projections=2) as c, c.connect() as stalled:
        stalled.execute("CREATE TABLE tags (k INT PRIMARY KEY); INSERT INTO tags VALUES (1)")
        stalled.execute("CREATE TABLE sales (k INT)")
        stalled.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
        work(stalled)
        send = by_psycopg(c, work, name="proj2")
        got = [] if CONTROL else [send("r"), send("r#try-2")]
        got.append(answer(stalled, "COMMIT"))
        expected = ["ok"] if CONTROL else ["YD004 r#try-2", "COMMIT", "YD004 r#try-2"]
        saved = stalled.execute("SELECT k FROM sales").fetchall()
        return differs("the tries", got, expected) + differs("the sales", saved, [(1,)])


run(check)

"""A request of two statements is sent twice, each time in one pipeline. The connection goes back to its pool, and other work uses it.
Expected: that work commits if the id was local and inside BEGIN. After a plain SET it gets 55000 from the first run on, until RESET.
Each request is saved once. CONTROL=1 leaves out the plain SET.
"""

from rig import Cluster, run
from tries import CONTROL, Db, answer, differs

PAY = "UPDATE t SET n = n - 1 WHERE k = 1", "UPDATE t SET n = n + 1 WHERE k = 2"
OTHERS = "INSERT INTO other VALUES (1)", "BEGIN; INSERT INTO other VALUES (2); COMMIT"


def send(db: Db, *statements: str) -> None:
    with db.pipeline():
        for sql in statements:
            db.execute(sql)


def other_work(db: Db) -> list[str]:
    answers = []
    for sql in OTHERS:
        db.execute("SELECT count(*) FROM t")
        answers.append(answer(db, sql))
        db.rollback()
    return answers


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 9), (2, 9)")
        db.execute("CREATE TABLE other (k int)")
        for _ in range(2):
            send(db, "BEGIN", "SET LOCAL daybook.request_id = 'local'", *PAY, "COMMIT")
            wrong += differs("after a local id", other_work(db), ["ok"] * 2)
        for _ in range(0 if CONTROL else 2):
            send(db, "SET daybook.request_id = 'plain'", *PAY)
            wrong += differs("after a plain id", other_work(db), ["55000"] * 2)
        db.execute("RESET daybook.request_id")
        wrong += differs("after RESET", other_work(db), ["ok"] * 2)
        saved = db.execute("SELECT n, (SELECT count(*) FROM other) FROM t WHERE k = 1").fetchall()
        return wrong + differs("saved", saved, [(8 if CONTROL else 7, 6)])


run(check)

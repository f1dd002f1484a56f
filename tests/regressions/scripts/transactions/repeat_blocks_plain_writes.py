"""One prepared write is repeated under an id from a plain SET. Its connection then sends that statement with no id, inside BEGIN.
Expected: 55000 until the id is reset, and then each commits. CONTROL=1 resets it at once.
"""

from rig import Cluster, run
from tries import CONTROL, Db, answer, differs

ADD = "INSERT INTO t VALUES (%s)"


def add(db: Db, key: int) -> str:
    db.execute("BEGIN")
    got = answer(db, ADD, key)
    db.execute("COMMIT")
    return got


def check() -> list[str]:
    with Cluster() as c, c.connect() as first, c.connect() as db:
        db.execute("CREATE TABLE t (k INT)")
        for session in first, db:
            session.execute("SET daybook.request_id = 'r'")
            session.execute(ADD, [1])
        wrong = [] if CONTROL else differs("before RESET", [add(db, 8), add(db, 9)], ["55000"] * 2)
        db.execute("RESET daybook.request_id")
        wrong += differs("after it", [add(db, key) for key in (2, 3, 4)], ["ok"] * 3)
        saved = db.execute("SELECT k FROM t").fetchall()
        return wrong + differs("saved", saved, [(1,), (2,), (3,), (4,)])


run(check)

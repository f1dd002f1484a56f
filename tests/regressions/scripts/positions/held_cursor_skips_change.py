"""A WITH HOLD cursor that was declared after a write reports its commit's position, though its rows lack what committed there.

(a) A follower notes its progress and reads the feed in one transaction. Going on from the reported position, it never gets its own change.
(b) A cursor over a table that the transaction changes only later gives the old row, at the position of the new one.
CONTROL=1 declares each cursor before the transaction's first write.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int); CREATE TABLE runs (id int)")
        start = db.info.parameter_status("daybook.position")
        db.execute("INSERT INTO rx VALUES (1, 30)")

        def held(query: str, write: str, *later: str) -> tuple[list, str]:
            steps = [write, f"DECLARE h CURSOR WITH HOLD FOR {query}"]
            for sql in ["BEGIN", *(steps[::-1] if CONTROL else steps), *later, "COMMIT"]:
                db.execute(sql)
            rows = db.execute("FETCH ALL h").fetchall()
            at = db.info.parameter_status("daybook.position")
            db.execute("CLOSE h")
            return rows, at

        feed = "SELECT position, table_name, op FROM daybook.changes({})"
        got, at = held(feed.format(start), "INSERT INTO runs VALUES (1)")
        got += db.execute(feed.format(at)).fetchall()
        if got != (whole := db.execute(feed.format(start)).fetchall()):
            wrong.append(f"a follower that went on from {at} got {got}, and the feed is {whole}")

        got, at = held("SELECT n FROM rx", "INSERT INTO runs VALUES (2)", "UPDATE rx SET n = 60")
        if got != (true := db.execute(f"SELECT n FROM rx AS OF POSITION {at}").fetchall()):
            wrong.append(f"FETCH gave {got} and position {at}, where the rows are {true}")
    return wrong


run(check)

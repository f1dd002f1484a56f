"""SHOW daybook.position, in the same message as a query or a write, gives the position of an earlier statement.

Steps: send `SELECT ...; SHOW daybook.position` as one query (as psql -c does), the same between BEGIN and COMMIT, and
`UPDATE ...; SHOW daybook.position`. Ask again AS OF the position shown.
Expected: the same answer, and for the write a position that has it. A refusal of the SHOW is right too.
Got: the session's previous position, at which the row has another value.
"""

import psycopg
from rig import Cluster, run

SCRIPTS = [
    "SELECT n FROM rx WHERE id = 1; SHOW daybook.position",
    "BEGIN; SELECT n FROM rx WHERE id = 1; SHOW daybook.position; COMMIT",
    "SELECT n FROM rx WHERE id = 1; SELECT current_setting('daybook.position')",
    "UPDATE rx SET n = n + 1 WHERE id = 1 RETURNING n; SHOW daybook.position",
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as writer:
        writer.execute("CREATE TABLE rx (id int PRIMARY KEY, n int); INSERT INTO rx VALUES (1, 0)")
        for script in SCRIPTS:
            db = c.connect()
            db.execute("SELECT n FROM rx")
            writer.execute("UPDATE rx SET n = n + 1 WHERE id = 1")
            try:
                cursor, values = db.execute(script), []
            except psycopg.Error:
                continue
            while True:
                values += cursor.fetchall()[0] if cursor.description else []
                if not cursor.nextset():
                    break
            answer, shown = values
            if shown and (
                then := writer.execute(f"SELECT n FROM rx AS OF POSITION {shown}").fetchall()
            ) != [(answer,)]:
                wrong.append(
                    f"`{script}` gave n = {answer} and position {shown}, where n is {then[0][0]}"
                )
    return wrong


run(check)

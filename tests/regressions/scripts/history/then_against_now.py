"""The usual ways to compare a table with its past all answer that nothing has changed.

Steps: three rows at position p. One is then changed, one deleted and one added. Each statement in CASES names the table
twice, once with AS OF and once without.
Expected: the differences, or a refusal.
Got: no rows and no warning, and `INSERT 0 0` for the statement that should bring the deleted row back. docs/sql.md does
say that the clause "governs the whole statement", even from inside a subquery.
"""

import psycopg
from rig import Cluster, run

CASES = [
    (
        "SELECT id FROM (SELECT * FROM rx EXCEPT SELECT * FROM rx AS OF POSITION {p}) d",
        [(1,), (4,)],
    ),
    ("SELECT id FROM rx WHERE id NOT IN (SELECT id FROM rx AS OF POSITION {p})", [(4,)]),
    (
        "SELECT id FROM rx n JOIN rx AS OF POSITION {p} o USING (id) WHERE n.quantity <> o.quantity",
        [(1,)],
    ),
    (
        "WITH old AS (SELECT * FROM rx AS OF POSITION {p}) SELECT id FROM old EXCEPT SELECT id FROM rx",
        [(2,)],
    ),
    (
        "INSERT INTO rx SELECT * FROM rx AS OF POSITION {p} o WHERE NOT EXISTS (SELECT 1 FROM rx n WHERE n.id = o.id)"
        " RETURNING id",
        [(2,)],
    ),
]


def check() -> list[str]:
    with Cluster() as c:
        db, wrong = c.connect(), []
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY, quantity INT)")
        db.execute("INSERT INTO rx VALUES (1, 30), (2, 10), (3, 5)")
        p = db.info.parameter_status("daybook.position")
        db.execute(
            "UPDATE rx SET quantity = 300 WHERE id = 1; DELETE FROM rx WHERE id = 2; INSERT INTO rx VALUES (4, 1)"
        )
        for statement, expected in CASES:
            try:
                got = db.execute(statement.format(p=p)).fetchall()
            except (psycopg.NotSupportedError, psycopg.ProgrammingError):
                continue
            if got != expected:
                wrong.append(
                    f"{statement.format(p=p)}: expected {expected} or a refusal, got {got}"
                )
        return wrong


run(check)

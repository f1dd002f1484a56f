"""Inside BEGIN, `daybook.position` is reported one statement late, so a read comes with a false position.

Steps: a reader, with psycopg's default of no autocommit, reads a row that was updated five times since its last
read. It takes the parameter `daybook.position`, as docs/transactions.md says, and asks again AS OF that position.
Then it reads AS OF an old position and the present in one transaction.

Expected: "After every commit and every read the server reports ... the position that the answer is true at".
Got: the position of the statement before (or none, on a new connection), at which the row has another value. As a
token for AT LEAST POSITION it lets another projection answer with older data than this client has seen.
"""

from typing import Any

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as admin, psycopg.connect(c.conninfo()) as reader:

        def judge(case: str, sql: str, *values: Any) -> None:
            got = reader.execute(sql.encode(), values or None).fetchall()
            position = reader.info.parameter_status("daybook.position")
            then = (
                position
                and admin.execute(f"SELECT v FROM t AS OF POSITION {position}".encode()).fetchall()
            )
            if got != then:
                wrong.append(
                    f"{case}: answered {got} with position {position}, where the answer is {then}"
                )

        def update() -> None:
            for _ in range(5):
                admin.execute("UPDATE t SET v = v + 1")

        admin.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT)")
        admin.execute("INSERT INTO t VALUES (1, 0)")
        old = admin.info.parameter_status("daybook.position")
        judge("a connection's first read", "SELECT v FROM t WHERE id = 1")
        reader.commit()
        update()
        judge("a transaction's first read", "SELECT v FROM t WHERE id = 1")
        reader.commit()
        update()
        judge("the same with a parameter", "SELECT v FROM t WHERE id = %s", 1)
        judge("a read of the past", f"SELECT v FROM t AS OF POSITION {old}")
        judge("a read of the present after one of the past", "SELECT v FROM t WHERE id = 1")
        reader.commit()
    return wrong


run(check)

"""A retry under a request id is called "different statements" if the driver adds a savepoint to one try only.

JDBC's `autosave` does so: whether it sends a SAVEPOINT depends on what it has cached. With `autosave=conservative`, the same
Java code got 22023 on every second repeat. With `autosave=always` and a batch of 600, it got that on every repeat.

Steps: commit an insert under a request id, and repeat it. One of the two has a savepoint that is never rolled back to.
Expected: the first results, as when only a savepoint's name differs. The changelog says that a retry no longer gets 22023
"if its driver had begun to prepare the statement".
Got: 22023. Nothing is written twice, but the client cannot get its results.
"""

import psycopg
from rig import Cluster, run

INSERT = "INSERT INTO fills (quantity) VALUES (30) RETURNING id"
CASES = [
    ([INSERT], ["SAVEPOINT auto", INSERT]),
    (["SAVEPOINT auto", INSERT, "RELEASE auto"], [INSERT]),
    (["SAVEPOINT auto", INSERT, INSERT], ["SAVEPOINT auto", INSERT, "SAVEPOINT auto", INSERT]),
]


def attempt(db: psycopg.Connection, request_id: str, statements: list[str]) -> object:
    try:
        with db.transaction():
            db.execute("SELECT set_config('daybook.request_id', %s, true)", [request_id])
            results = [db.execute(statement) for statement in statements]
            return [result.fetchall() for result in results if result.description]
    except psycopg.DatabaseError as error:
        return error.sqlstate


def check() -> list[str]:
    with Cluster() as c:
        db, wrong = c.connect(), []
        db.execute("CREATE TABLE fills (id SERIAL PRIMARY KEY, quantity INT)")
        for number, tries in enumerate(CASES):
            first, again = (attempt(db, f"fill-{number}", statements) for statements in tries)
            if again != first:
                words = [
                    "; ".join(statement.split()[0] for statement in statements)
                    for statements in tries
                ]
                wrong.append(f"{words[0]}, repeated as {words[1]}: expected {first}, got {again}")
        return wrong


run(check)

"""A try takes a serial, handles 23505 from a COPY of lines that use it, and then rolls back for a reason of its own. Nothing changes.
Expected: a retry commits. Got: 40001, then 22023 for good. CONTROL=1 sends the lines by INSERT.
"""

import os
from contextlib import closing, suppress

import psycopg
from rig import Cluster, run


def attempt(c: Cluster, *, rolls_back: bool = False) -> str:
    with closing(c.connect()) as db:
        try:
            db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
            [(sale,)] = db.execute("INSERT INTO sales DEFAULT VALUES RETURNING k")
            with suppress(psycopg.errors.UniqueViolation), db.transaction():
                if os.environ.get("CONTROL") == "1":
                    db.execute("INSERT INTO lines VALUES (%s, 7), (%s, 7)", [sale, sale])
                with db.cursor().copy("COPY lines FROM STDIN") as copy:
                    copy.write(f"{sale}\t7\n{sale}\t7\n")
            if rolls_back:
                db.execute("ROLLBACK")
                return "rolled back"
            db.execute("INSERT INTO lines VALUES (%s, 7)", [sale])
            db.execute("COMMIT")
        except psycopg.Error as error:
            return str(error.sqlstate)
    return "committed"


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE sales (k SERIAL PRIMARY KEY)")
        other.execute("CREATE TABLE lines (sale INT, item INT, PRIMARY KEY (sale, item))")
        assert attempt(c, rolls_back=True) == "rolled back"
        outcomes = []
        while len(outcomes) < 6 and "committed" not in outcomes:
            outcomes.append(attempt(c))
        print(outcomes)
        return [f"no try had failed, but retries got {outcomes}"] * ("committed" not in outcomes)


run(check)

"""After REVOKE SELECT, a later try is still given an earlier one's error, which quotes a whole row.

The role may still UPDATE, so today's run gives 23514 without the row, not 42501, and the stored error replaces it.
CONTROL=1 uses a new request id.
"""

import os

import psycopg
from rig import Cluster, run


def attempt(c: Cluster, request: str, fails: bool) -> str:
    db = c.connect(user="app", password="pw")
    try:
        db.execute(f"BEGIN; SET LOCAL daybook.request_id = '{request}'; SAVEPOINT s")
        db.execute("UPDATE secret SET n = -1")
    except psycopg.Error as error:
        if fails:
            db.execute("ROLLBACK")
        return str(error)
    finally:
        db.close()
    return ""


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE ROLE app LOGIN PASSWORD 'pw'")
        admin.execute("CREATE TABLE secret (v TEXT, n INT CHECK (n >= 0))")
        admin.execute("INSERT INTO secret VALUES ('marked', 1); GRANT ALL ON secret TO app")
        tries = {"lost": False, "failed": True}
        assert all("marked" in attempt(c, request, fails) for request, fails in tries.items())
        admin.execute("REVOKE SELECT ON secret FROM app")
        new = "new " * (os.environ.get("CONTROL") == "1")
        again = [attempt(c, new + request, fails) for request, fails in tries.items()]
        return [f"after REVOKE: {it!r}" for it in again if "marked" in it]


run(check)

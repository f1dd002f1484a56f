"""After REVOKE SELECT, a later try is still given an earlier one's error, which quotes a whole row.

The role may still UPDATE, so today's run gives 23514 without the row, not 42501, and the stored error replaces it.
CONTROL=1 uses a new request id.
"""

import os

import psycopg
from rig import Cluster, run


def attempt(c: Cluster, request: str) -> str:
    db = c.connect(user="app", password="pw")
    try:
        db.execute(f"BEGIN; SET LOCAL daybook.request_id = '{request}'; SAVEPOINT s")
        db.execute("UPDATE secret SET n = -1")
    except psycopg.Error as error:
        return str(error)
    finally:
        db.close()
    return ""


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE ROLE app LOGIN PASSWORD 'pw'")
        admin.execute("CREATE TABLE secret (v TEXT, n INT CHECK (n >= 0))")
        admin.execute("INSERT INTO secret VALUES ('marked', 1); GRANT ALL ON secret TO app")
        assert "marked" in attempt(c, "r")
        admin.execute("REVOKE SELECT ON secret FROM app")
        again = attempt(c, "new" if os.environ.get("CONTROL") == "1" else "r")
        return [f"after REVOKE: {again!r}"] * ("marked" in again)


run(check)

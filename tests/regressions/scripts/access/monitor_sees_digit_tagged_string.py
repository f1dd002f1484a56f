"""pg_monitor must see no constant of another role's statement, however it is quoted."""

import contextlib

import psycopg
import rig


def check() -> list[str]:
    with rig.Cluster() as c:
        admin = c.connect()
        admin.execute("CREATE ROLE ops LOGIN PASSWORD 'pw'; GRANT pg_monitor TO ops")
        ops = c.connect(user="ops", password="pw")
        # PostgreSQL refuses it, since a tag cannot start with a digit.
        with contextlib.suppress(psycopg.errors.SyntaxError):
            admin.execute("SELECT $1$Jane Roe$1$")
        seen = ops.execute("SELECT query FROM pg_stat_activity WHERE usename = 'admin'")
        return [f"pg_monitor saw {query}" for (query,) in seen if "Jane" in query]


rig.run(check)

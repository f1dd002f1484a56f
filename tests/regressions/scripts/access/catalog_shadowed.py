"""A role that may create tables can stand in for the system catalogs, also in a superuser's queries.

Steps: a role with CREATE on public makes a view named pg_stat_activity that leaves itself out, and a table named
pg_roles. The administrator then lists sessions and roles by bare names, as docs/clients.md does.

Expected, as in PostgreSQL, which searches pg_catalog first: the real catalogs. Refusing the names is right too.
Got: the role's own objects. Its session is not listed, the manual's pg_terminate_backend query leaves it
running, and the list of roles is whatever it wrote.
"""

import contextlib

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        admin = c.connect()
        admin.execute(
            "CREATE ROLE clerk LOGIN PASSWORD 'secret'; GRANT CREATE ON SCHEMA public TO clerk"
        )
        clerk = c.connect(user="clerk", password="secret")
        for statement in [
            "CREATE VIEW pg_stat_activity AS SELECT * FROM pg_catalog.pg_stat_activity WHERE usename <> 'clerk'",
            "CREATE TABLE pg_roles (rolname text)",
        ]:
            with contextlib.suppress(psycopg.Error):
                clerk.execute(statement)
        for query in [
            "SELECT rolname FROM pg_roles WHERE rolname = 'clerk'",
            "SELECT usename FROM pg_stat_activity WHERE usename = 'clerk'",
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'clerk'",
        ]:
            if not admin.execute(query).fetchall():
                wrong.append(f"{query}: expected one row, got none")
    return wrong


run(check)

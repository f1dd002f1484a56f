"""Behind a pool whose connect_query names a person, a client that 0.5.0 served is refused.

Steps: no fault. PgBouncer has `connect_query = SET daybook.person = 'billing'`. Three clients in turn insert a row.
The second logs in with DateStyle=ISO, as JDBC always does.
Expected: each row has that person, as on PostgreSQL.
Got: the second gets 55000. `pool_connect_query_loses_person` checks that it is never worse than that.
CONTROL=1 gives the second no DateStyle.
"""

import os

import pooler
import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
pooler.POOL = pooler.POOL.replace("{to}", "{to} connect_query='SET daybook.person = billing'")


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as admin, pooler.pgbouncer(c, 1) as port:
        admin.execute("CREATE TABLE w (id int)")
        for n in range(3):
            os.environ.pop("PGDATESTYLE", None)
            if n == 1 and not CONTROL:
                os.environ["PGDATESTYLE"] = "ISO"
            try:
                with c.connect(port=str(port), sslmode="disable", channel_binding="disable") as db:
                    db.execute("INSERT INTO w VALUES (%s)", [n])
            except psycopg.Error as error:
                wrong.append(f"client {n} got {error.sqlstate}")
                continue
            [(who,)] = admin.execute("SELECT _person FROM w WHERE id = %s", [n])
            wrong += [f"client {n} wrote as {who}"] * (who != "billing")
    return wrong


run(check)

"""A person that PgBouncer's connect_query gives every connection is silently dropped.

Steps: no fault. The pool has `connect_query = SET daybook.person = 'billing'`. Three clients in turn insert a row.
The second logs in with DateStyle=ISO, as JDBC always does.
Expected: each row has that person, or is refused (P198).
Got: the second's has none.
CONTROL=1 gives the role that person instead, and allows no refusal.
"""

import os

import pooler
import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
if not CONTROL:
    pooler.POOL = pooler.POOL.replace("{to}", "{to} connect_query='SET daybook.person = billing'")


def check() -> list[str]:
    got = []
    with Cluster() as c, c.connect() as admin, pooler.pgbouncer(c, 1) as port:
        admin.execute("CREATE TABLE w (id int)")
        if CONTROL:
            admin.execute("ALTER ROLE admin SET daybook.person = billing")
        for n in range(3):
            os.environ.pop("PGDATESTYLE", None)
            if n == 1:
                os.environ["PGDATESTYLE"] = "ISO"
            try:
                with c.connect(port=str(port), sslmode="disable", channel_binding="disable") as db:
                    db.execute("INSERT INTO w VALUES (%s)", [n])
                got += [who for (who,) in admin.execute("SELECT _person FROM w WHERE id = %s", [n])]
            except psycopg.errors.ObjectNotInPrerequisiteState as error:
                got.append(error.sqlstate)
    allowed = {"billing"} if CONTROL else {"billing", "55000"}
    return [f"expected only {allowed}, got {got}"] * (
        got[0] != "billing" or not set(got) <= allowed
    )


run(check)

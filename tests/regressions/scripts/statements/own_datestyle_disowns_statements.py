"""Behind PgBouncer in session mode, `SET DateStyle='ISO';` makes a client's own prepared statements fail for good.

A client prepares a statement, and leaves.
The next psycopg client, with its default settings and autocommit, runs a query until it is prepared. It sends that SET,
and runs the query five times more. There is no ALTER. Expected: answers. Got: 0A000 each time.

CONTROL=1 spells it `SET DateStyle TO ISO`.
"""

import os

import pooler
import psycopg
from rig import Cluster, run

SET = "SET DateStyle TO ISO" if os.environ.get("CONTROL") == "1" else "SET DateStyle='ISO';"
pooler.POOL = pooler.POOL.replace("= transaction", "= session")


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as admin, pooler.pgbouncer(c, 1) as port:
        admin.execute("CREATE ROLE app LOGIN PASSWORD 'pw'")
        url = f"postgres://app:pw@127.0.0.1:{port}/{admin.info.dbname}"
        with psycopg.connect(url, autocommit=True) as earlier:
            earlier.execute("SELECT 1", prepare=True)
        with psycopg.connect(url, autocommit=True) as db:
            for n in range(15):
                if n == 10:
                    db.execute(SET)
                try:
                    db.execute("SELECT %s + 1", [n])
                except psycopg.errors.FeatureNotSupported as error:
                    wrong.append(
                        f"run {n}: expected an answer, got 0A000: {error.diag.message_detail}"
                    )
    return wrong


run(check)

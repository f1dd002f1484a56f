"""P166: a dump is whole or fails, even if none of pg_dump's SETs reaches its transaction.

PgBouncer resets each connection after every transaction, so that they are always lost.
Expected: the administrator's dump is the same as one made directly. A role that does not see a table
fails, and so does one from which a policy hides rows, with one job or two.
Got: other text for constants and views, and partial dumps that exit with 0.
CONTROL=1 leaves the pooler out.
"""

import os
import subprocess

import pooler
from psycopg.conninfo import make_conninfo
from rig import Cluster, run

pooler.POOL += "server_reset_query_always = 1\n"
OWN = """CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT CREATE ON SCHEMA public TO app; SET ROLE app;
    CREATE TABLE stock (shop int, seen timestamptz DEFAULT '2024-01-31 12:00');
    CREATE VIEW shops AS SELECT shop FROM stock; INSERT INTO stock VALUES (1), (2); RESET ROLE"""
POLICY = """CREATE POLICY own ON stock USING (shop = 1);
    ALTER TABLE stock ENABLE ROW LEVEL SECURITY; ALTER TABLE stock FORCE ROW LEVEL SECURITY"""


def dump(url: str, *flags: str) -> list[str] | None:
    done = subprocess.run(["pg_dump", *flags, url], capture_output=True, text=True, check=False)
    lines = [it for it in done.stdout.splitlines() if "restrict " not in it]
    return None if done.returncode else lines


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db, pooler.pgbouncer(c) as port:
        db.execute(OWN)
        admin = make_conninfo(c.url, port=port, dbname="proj1", sslmode="disable")
        if os.environ.get("CONTROL") == "1":
            admin = c.url
        app, direct = (make_conninfo(it, user="app", password="pw") for it in (admin, c.url))
        assert dump(direct)
        if (pooled := dump(admin)) != dump(c.url):
            wrong.append(f"the pooled dump differs: {pooled}")
        db.execute("CREATE TABLE patients (id int)")
        if dump(app) is not None:
            wrong.append("a dump lacks a table")
        db.execute(f"DROP TABLE patients; {POLICY}")
        for flags in [], ["-Fd", "-j2", "-f", str(c.scratch / "jobs")]:
            if dump(app, *flags) is not None:
                wrong.append(f"a dump with {flags} lacks a row")
        if dump(direct, "--enable-row-security") is None:
            wrong.append("--enable-row-security fails")
    return wrong


run(check)

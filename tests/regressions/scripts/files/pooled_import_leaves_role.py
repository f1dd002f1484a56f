"""`import` through PgBouncer leaves a dump's role on the pool, though the dump resets it.

files.md: "A SET or RESET holds from its own line, as in psql".
Steps: import, through a pool of one, a dump that fills a table between SET ROLE north and RESET ROLE.
Expected: the pool's next client acts as itself.
Got: it acts as north.
CONTROL=1 runs the same file with psql, through the same pool.
"""

import os
import subprocess

import pooler
import psycopg
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, daybook, run

DUMP = """--
-- PostgreSQL database dump
--
INSERT INTO public.prices VALUES (1);
SET ROLE north;
INSERT INTO public.stock VALUES (1);
RESET ROLE;
--
-- PostgreSQL database dump complete
--
"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, pooler.pgbouncer(c, 1) as port:
        db.execute("CREATE TABLE prices (id int); CREATE TABLE stock (id int)")
        db.execute("CREATE ROLE north; GRANT ALL ON stock TO north")
        file, login = c.scratch / "dump.sql", conninfo_to_dict(c.url)
        file.write_text(DUMP)
        user, password, name = login["user"], login["password"], login["dbname"]
        url = f"postgres://{user}:{password}@127.0.0.1:{port}/{name}?sslmode=disable"
        if os.environ.get("CONTROL") == "1":
            subprocess.run(["psql", "-Xq", "-f", file, url], check=True)
        else:
            daybook("import", "--url", url, file)
        with psycopg.connect(url) as other:
            [(role,)] = other.execute("SELECT current_user")
        return [] if role == user else [f"the next client logged in as {user}, and acts as {role}"]


run(check)

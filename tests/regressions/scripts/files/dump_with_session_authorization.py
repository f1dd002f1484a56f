"""`import` loads a dump that was made with `--use-set-session-authorization`, and each object gets its owner.

CONTROL=1 leaves the option out.
"""

import os

import psycopg
from dumping import command
from rig import Cluster, daybook, run
from servers import postgres
from tries import differs

OPTIONS = [] if os.environ.get("CONTROL") == "1" else ["--use-set-session-authorization"]
ROLES = "CREATE ROLE ann; CREATE ROLE bob; GRANT CREATE ON SCHEMA public TO ann, bob"
OWNERS = "SELECT relname::text, pg_get_userbyid(relowner)::text FROM pg_class WHERE relname IN ('rx', 'fill', 'shown') ORDER BY 1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, postgres() as source:
        old = psycopg.connect(source, autocommit=True)
        old.execute(f"""{ROLES}; CREATE SCHEMA north AUTHORIZATION ann;
            SET ROLE ann; CREATE TABLE north.rx (id serial PRIMARY KEY); INSERT INTO north.rx DEFAULT VALUES;
            GRANT USAGE ON SCHEMA north TO bob; GRANT ALL ON north.rx TO bob;
            SET ROLE bob; CREATE TABLE fill (id int PRIMARY KEY, rx int); INSERT INTO fill VALUES (5, 1);
            CREATE VIEW shown AS SELECT id FROM fill""")
        file = c.scratch / "old.sql"
        command("pg_dump", *OPTIONS, "-f", str(file), source).check_returncode()
        db.execute(f"{ROLES}; GRANT CREATE ON DATABASE daybook TO ann")
        done = daybook("import", "--url", c.url, file)
        if done.returncode:
            return [f"expected a load, got {done.stderr}"]
        return [
            line
            for sql in (OWNERS, "SELECT * FROM shown, north.rx")
            for line in differs(sql, db.execute(sql).fetchall(), old.execute(sql).fetchall())
        ]


run(check)

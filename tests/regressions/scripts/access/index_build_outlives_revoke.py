"""A role's build of a unique key goes on, and answers it, after the role has lost the table (P78, P79).

Steps: a member of a table's owner adds a UNIQUE constraint to 300,000 rows. While it builds, the administrator revokes
that membership. In a second round the member has taken the owner's role with SET ROLE.
In a third, the administrator also gives the last row the value of the one before it.
Expected: once REVOKE has returned, the statement stops with 42501 or 40003, as an added CHECK or `in_parts` does.
Got: it writes more entries and puts the key in force. In the third round it gets 23505, which tells of a write after the REVOKE.
CONTROL=1 revokes just before the statement.
"""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 300_000


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db, ThreadPoolExecutor() as pool:
        db.execute(f"""CREATE ROLE owners; CREATE ROLE ana LOGIN PASSWORD 'pw';
            CREATE TABLE rx (id int PRIMARY KEY, code int); ALTER TABLE rx OWNER TO owners;
            INSERT INTO rx SELECT n, n FROM generate_series(1, {ROWS}) n""")
        ana = c.connect(user="ana", password="pw")

        def build() -> str:
            try:
                return str(
                    ana.execute("ALTER TABLE rx ADD CONSTRAINT once UNIQUE (code)").statusmessage
                )
            except psycopg.DatabaseError as error:
                return str(error.sqlstate)

        def is_building() -> bool:
            return bool(db.execute("SELECT 1 FROM pg_index WHERE NOT indisvalid").fetchall())

        for role, has_duplicate in (("NONE", False), ("owners", False), ("NONE", True)):
            db.execute("GRANT owners TO ana; ALTER TABLE rx DROP CONSTRAINT IF EXISTS once")
            ana.execute(f"SET ROLE {role}")
            if CONTROL:
                db.execute("REVOKE owners FROM ana")
            answer = pool.submit(build)
            while not (answer.done() or is_building()):
                pass
            db.execute("REVOKE owners FROM ana")
            at = db.info.parameter_status("daybook.position")
            must_fail = CONTROL or is_building()
            if must_fail and has_duplicate:
                with contextlib.suppress(psycopg.IntegrityError):
                    db.execute(f"UPDATE rx SET code = code - 1 WHERE id = {ROWS}")
            said = answer.result()
            [(later,)] = db.execute(
                f"SELECT count(*) FROM daybook.log WHERE position > {at} AND actor = 'ana'"
            )
            if later or must_fail and said not in ("42501", "40003"):
                wrong.append(f"after REVOKE had returned, ana wrote {later} entries and got {said}")
    return wrong


run(check)

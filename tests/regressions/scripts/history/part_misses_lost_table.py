"""A backlog in parts silently skips a table's changes if one part falls between a REVOKE and a GRANT.

CONTROL=1 leaves out the REVOKE, and grants the table before it has rows.
"""

import itertools
import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        return db.execute(sql).fetchall()
    except psycopg.Error as error:
        return f"{error.sqlstate}: {str(error).splitlines()[0]}"


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE ROLE follower LOGIN PASSWORD 'pw'; CREATE TABLE rx (id int PRIMARY KEY); GRANT SELECT ON rx TO follower"
        )
        ends = [position(db)]
        db.execute("CREATE TABLE fill (id int PRIMARY KEY)")
        for n in (1, 2, 3):
            if n == (1 if CONTROL else 2):
                db.execute("GRANT SELECT ON fill TO follower")
            db.execute(f"INSERT INTO rx VALUES ({n}); INSERT INTO fill VALUES ({n})")
            ends.append(position(db))
        follower, got = c.connect(user="follower", password="pw"), []
        for number, (start, end) in enumerate(itertools.pairwise(ends)):
            if number == 1 and not CONTROL:
                db.execute("REVOKE SELECT ON fill FROM follower")
            if number == 2:
                db.execute("GRANT SELECT ON fill TO follower")
            part = ask(
                follower,
                f"SELECT table_name, new->>'id' FROM daybook.changes({start}) WHERE position <= {end}",
            )
            print(start, end, part)
            if isinstance(part, str):
                assert part.startswith(("55000", "42501")) and not CONTROL, part
                return []
            got += part
        return [f"no part was refused, and fill 2 never came: {got}"] * (("fill", "2") not in got)


run(check)

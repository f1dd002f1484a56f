"""A policy gives a locum some rows until one time, and others from then on. Its work in parts stops before that, and goes on after.

Later parts must go by the policy's clock, though the statement's own now() stays. CONTROL=1 starts the work after that time.
"""

import os

import psycopg
from rig import Cluster, run, wait_for

CALL = "CALL daybook.in_parts(%s, %s)"
SETUP = """CREATE ROLE locum LOGIN PASSWORD 'pw';
    CREATE TABLE rx (id int PRIMARY KEY, shop int, at timestamptz);
    INSERT INTO rx SELECT g, g % 2 FROM generate_series(1, 3000) g;
    CREATE TABLE copy (id int PRIMARY KEY, shop int, at timestamptz DEFAULT now());
    CREATE TABLE past (id int PRIMARY KEY, shop int, at timestamptz);
    CREATE TABLE rota (who text PRIMARY KEY, moves timestamptz);
    GRANT ALL ON rx, copy, past TO locum; GRANT SELECT ON rota TO locum;
    ALTER TABLE rx ENABLE ROW LEVEL SECURITY"""
POLICIES = [
    "shop = (SELECT (now() > moves)::int FROM rota WHERE who = current_user)",
    "(shop = 1) = (now() > (SELECT moves FROM rota WHERE who = current_user))",
]


def check_policy(policy: str) -> list[str]:
    with Cluster() as c:
        admin, wrong = c.connect(), []
        admin.execute(f"{SETUP}; CREATE POLICY on_duty ON rx USING ({policy})")
        [(position,)] = admin.execute("SELECT max(_position) FROM rx")
        works = {
            "copy": "INSERT INTO copy SELECT id, shop FROM rx",
            "past": f"INSERT INTO past SELECT id, shop, now() FROM rx AS OF POSITION {position}",
            "rx": "UPDATE rx SET at = now()",
        }
        for table in works:
            admin.execute(f"ALTER TABLE {table} ADD CONSTRAINT low CHECK (id < 2000 OR at IS NULL)")
        locum = c.connect(user="locum", password="pw")
        admin.execute("INSERT INTO rota VALUES ('locum', 'infinity')")

        def move() -> None:
            admin.execute("UPDATE rota SET moves = least(moves, now() + interval '50 ms')")
            wait_for("the move", lambda: locum.execute("SELECT 1 FROM rx WHERE id = 1").fetchall())

        if os.environ.get("CONTROL") == "1":
            move()
        for work in works.items():
            try:
                locum.execute(CALL, work)
                wrong.append(f"{work} did not stop")
            except psycopg.errors.StatementCompletionUnknown:
                pass
        move()
        for table, sql in works.items():
            admin.execute(f"ALTER TABLE {table} DROP CONSTRAINT low")
            locum.execute(CALL, [table, sql])
            [(shops, times)] = admin.execute(
                "SELECT array_agg(DISTINCT shop) FILTER (WHERE id > 2000), count(DISTINCT at)"
                f" FROM {table} WHERE at IS NOT NULL"
            )
            if (shops, times) != ([1], 1):
                wrong.append(f"in shop 1, {sql} took rows of {shops}, with {times} values of now()")
        return wrong


run(lambda: [line for policy in POLICIES for line in check_policy(policy)])

"""Disabling a lookup table's row security hides a row, but a cursor and a repeat still give it (P182, P14).

Steps: rx's policy is `NOT EXISTS (SELECT 1 FROM sealed ...)`. A policy on `sealed` hides its row from Ana by mistake, so
she sees a sealed prescription. She commits a request that reads it, and declares a cursor WITH HOLD.
The owner corrects the mistake: `ALTER TABLE sealed DISABLE ROW LEVEL SECURITY`. A new query gives her nothing.
Expected: 42501 for the cursor, and 40003 for the repeat.
Got: the row from both.
CONTROL=1 corrects it with `ALTER POLICY ... USING (true)`.
"""

import os

import psycopg
from rig import Cluster, run

CORRECTION = (
    "ALTER POLICY own ON sealed USING (true)"
    if os.environ.get("CONTROL") == "1"
    else "ALTER TABLE sealed DISABLE ROW LEVEL SECURITY"
)


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE ROLE ana LOGIN PASSWORD 'pw'; CREATE TABLE visit (n int);
            CREATE TABLE rx (id int PRIMARY KEY, drug text); INSERT INTO rx VALUES (1, 'secret');
            CREATE TABLE sealed (id int PRIMARY KEY, who text); INSERT INTO sealed VALUES (1, 'bo');
            GRANT SELECT, INSERT ON rx, sealed, visit TO ana;
            ALTER TABLE rx ENABLE ROW LEVEL SECURITY; ALTER TABLE sealed ENABLE ROW LEVEL SECURITY;
            CREATE POLICY open ON rx USING (NOT EXISTS (SELECT 1 FROM sealed s WHERE s.id = rx.id));
            CREATE POLICY own ON sealed USING (who = current_user)""")
        ana = c.connect(user="ana", password="pw")

        def request() -> list[object]:
            with ana.transaction():
                ana.execute("SET LOCAL daybook.request_id = 'visit 1'")
                ana.execute("INSERT INTO visit VALUES (1)")
                return ana.execute("SELECT drug FROM rx").fetchall()

        assert request() == [("secret",)]
        ana.execute("DECLARE held CURSOR WITH HOLD FOR SELECT drug FROM rx")
        db.execute(CORRECTION)
        assert not ana.execute("SELECT * FROM rx").fetchall()
        wrong = []
        for what, code, ask in [
            ("cursor", "42501", lambda: ana.execute("FETCH ALL held").fetchall()),
            ("repeat", "40003", request),
        ]:
            try:
                wrong.append(f"{what}: expected {code}, got {ask()}")
            except psycopg.Error as error:
                if error.sqlstate != code:
                    raise
        return wrong


run(check)

"""A repeat gets rows that a policy now hides, once its role has joined a group that the policy shuts out (P14, P181).

Steps: the policy is `NOT pg_has_role('suspended', 'MEMBER')`. Ana commits a request that reads a row.
`GRANT suspended TO ana` returns, and a new query gives her nothing, AS OF too. She repeats the request.
Expected: 40003. row-security.md: a repeat gets its rows only if the memberships that its policies used still stand.
Got: the row.
CONTROL=1 shuts the group out by a restrictive policy `TO suspended`.
"""

import os

import psycopg
from rig import Cluster, run

RULE = (
    "TO suspended USING (false)"
    if os.environ.get("CONTROL") == "1"
    else "USING (NOT pg_has_role('suspended', 'MEMBER'))"
)


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(f"""CREATE ROLE suspended; CREATE ROLE ana LOGIN PASSWORD 'pw';
            CREATE TABLE rx (id int PRIMARY KEY, drug text); INSERT INTO rx VALUES (1, 'secret');
            CREATE TABLE visit (n int); GRANT SELECT, INSERT ON rx, visit TO ana;
            ALTER TABLE rx ENABLE ROW LEVEL SECURITY; CREATE POLICY anyone ON rx USING (true);
            CREATE POLICY barred ON rx AS RESTRICTIVE {RULE}""")
        past = db.info.parameter_status("daybook.position")
        ana = c.connect(user="ana", password="pw")

        def request() -> list[object]:
            with ana.transaction():
                ana.execute("SET LOCAL daybook.request_id = 'visit 1'")
                ana.execute("INSERT INTO visit VALUES (1)")
                return ana.execute("SELECT drug FROM rx").fetchall()

        assert request() == [("secret",)]
        db.execute("GRANT suspended TO ana")
        assert not ana.execute("SELECT * FROM rx").fetchall()
        assert not ana.execute(f"SELECT * FROM rx AS OF POSITION {past}").fetchall()
        try:
            return [f"the repeat: expected 40003, got {request()}"]
        except psycopg.errors.StatementCompletionUnknown:
            return []


run(check)

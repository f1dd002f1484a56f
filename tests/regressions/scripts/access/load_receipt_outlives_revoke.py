"""After REVOKE no stored answer is shown again (P79), and each showing has a record (P88, P242).

Steps: a role commits a request with an id that starts with import/1/. Its first statement reads rx
through the feed or a receipt, into one column named digest. SELECT on rx is revoked. The role calls
daybook.load_receipt(id).
Expected: NULL or a refusal, as when that statement read rx by name.
Got: the row's values. daybook.readers() does not list that call.
CONTROL=1 reads rx by name.
"""

import os

import psycopg
from rig import Cluster, run

READS = [
    "SELECT new::text AS digest FROM daybook.changes(0, 'rx')",
    "SELECT daybook.receipt('SELECT * FROM rx', '{}', NULL)::jsonb -> 'answer' ->> 'rows' AS digest",
]
if os.environ.get("CONTROL") == "1":
    READS = ["SELECT drug AS digest FROM rx"]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE ROLE ana LOGIN PASSWORD 'pw';
            CREATE TABLE rx (id int PRIMARY KEY, drug text); INSERT INTO rx VALUES (1, 'warfarin');
            CREATE TABLE notes (n int);
            GRANT SELECT ON rx TO ana; GRANT INSERT ON notes TO ana""")
        ana = c.connect(user="ana", password="pw")
        for n, read in enumerate(READS):
            ana.execute(f"""BEGIN; SET LOCAL daybook.request_id = 'import/1/{n}';
                {read}; INSERT INTO notes VALUES (1); COMMIT""")
        db.execute("REVOKE SELECT ON rx FROM ana")
        ana.execute("SET daybook.person = 'after the revoke'")
        for n, read in enumerate(READS):
            try:
                (got,) = ana.execute(f"SELECT daybook.load_receipt('import/1/{n}')").fetchone()
            except psycopg.errors.InsufficientPrivilege:
                continue
            if "warfarin" in (got or ""):
                (listed,) = db.execute(
                    "SELECT count(*) FROM daybook.readers('rx', '1') WHERE person IS NOT NULL"
                ).fetchone()
                wrong.append(
                    f"{read}: expected NULL after REVOKE, got {got!r}; readers() lists {listed}"
                )
    return wrong


run(check)

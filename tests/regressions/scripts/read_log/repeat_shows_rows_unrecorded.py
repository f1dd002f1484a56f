"""A repeat under a request id shows rows with no record of the read, and after a REVOKE.

Steps: an application's role runs `UPDATE ... RETURNING diagnosis` under a request id, for the person alice. It
sends the same again for her, and for bob. Then every privilege is revoked, and it sends it again for each.
Expected: bob gets no rows, since the request is not his. `daybook.readers()` lists both of alice's reads. After the REVOKE
nobody gets rows (docs/roles.md), though alice may be told that the write committed.
"""

import time

import psycopg
from rig import Cluster, run
from tries import differs


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE rx (id TEXT PRIMARY KEY, diagnosis TEXT, fills INT)")
        admin.execute("INSERT INTO rx VALUES ('88-4410', 'private', 0)")
        admin.execute("CREATE ROLE app LOGIN PASSWORD 'pw'")
        admin.execute("GRANT SELECT, UPDATE ON rx TO app")

        def sees(person: str) -> bool:
            with c.connect(user="app", password="pw") as db:
                db.execute("SELECT set_config('daybook.person', %s, false)", [person])
                db.execute("SET daybook.request_id = 'fill-1'")
                try:
                    sql = "UPDATE rx SET fills = fills + 1 WHERE id = '88-4410' RETURNING diagnosis"
                    return ("private",) in db.execute(sql).fetchall()
                except psycopg.DatabaseError:
                    return False

        saw = [sees(person) for person in ("alice", "alice", "bob")]
        wrong = differs("who got the row, of alice, alice and bob", saw, [True, True, False])
        time.sleep(1)
        listed = "SELECT count(*) FROM daybook.readers('rx', '88-4410') WHERE person = 'alice'"
        wrong += differs("alice's listed reads", admin.execute(listed).fetchall(), [(2,)])
        admin.execute("REVOKE ALL ON rx FROM app")
        return wrong + differs("after the REVOKE", [sees("alice"), sees("carol")], [False] * 2)


run(check)

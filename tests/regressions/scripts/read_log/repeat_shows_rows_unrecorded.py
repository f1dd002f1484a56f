"""A repeat under a request id shows rows with no record of the read, and after a REVOKE.

Steps: an application's role runs `UPDATE ... RETURNING diagnosis` under a request id, for the person alice. It
sends the same again for bob. Then every privilege is revoked, and it sends it again for carol.
Expected: bob is listed by `daybook.readers()`. carol gets no rows (docs/roles.md: after a REVOKE it may read
none of the table), though she may be told that the write committed.
Got: all three get the diagnosis, for the 30 days that the id is kept. Only alice is listed.
"""

import time

import psycopg
from rig import Cluster, run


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

        saw = [person for person in ("alice", "bob") if sees(person)]
        admin.execute("REVOKE ALL ON rx FROM app")
        wrong = ["after the REVOKE had returned, the role still got the row"] * sees("carol")
        time.sleep(1)
        listed = {
            person
            for (person,) in admin.execute("SELECT person FROM daybook.readers('rx', '88-4410')")
        }
        return wrong + [
            f"{person} saw the row, and is not listed" for person in saw if person not in listed
        ]


run(check)

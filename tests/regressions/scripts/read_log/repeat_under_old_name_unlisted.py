"""A repeat that is given stored rows is a read, and readers() lists it (P88, P242).

Steps: the table `intake` is renamed to `rx`, and a new `intake` is made. Under a request id, Ann runs
INSERT INTO copy SELECT ... FROM intake AS OF POSITION p RETURNING drug, which shows rx's record 1.
She repeats the request from another connection, and gets the row again.
Expected: readers('rx', '1') has both sessions.
Got: only the first.
CONTROL=1 does not use the name `intake` again.
"""

import os

from rig import Cluster, run


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE intake (id int PRIMARY KEY, drug text); CREATE TABLE copy (drug text);
            INSERT INTO intake VALUES (1, 'secret');
            CREATE ROLE ann LOGIN PASSWORD 'pw'; GRANT ALL ON intake, copy TO ann""")
        [(position,)] = db.execute("SHOW daybook.position")
        db.execute("ALTER TABLE intake RENAME TO rx")
        if os.environ.get("CONTROL") != "1":
            db.execute("CREATE TABLE intake (id int PRIMARY KEY, drug text)")
        for sending in ("first try", "repeat"):
            with c.connect(user="ann", password="pw") as ann:
                [session] = ann.execute("SELECT pg_backend_pid()")
                ann.execute("BEGIN; SET LOCAL daybook.request_id = 'restore-1'")
                rows = ann.execute(f"""INSERT INTO copy (drug)
                    SELECT drug FROM intake AS OF POSITION {position} RETURNING drug""")
                assert rows.fetchall() == [("secret",)]
                ann.execute("COMMIT")
            if (
                session
                not in db.execute("SELECT session FROM daybook.readers('rx', '1')").fetchall()
            ):
                wrong.append(f"the {sending} showed the record, and readers() lacks its session")
    return wrong


run(check)

"""A prepared query of pg_catalog moves a follower's position, and becomes part of a request, if its argument names an object.

Steps: no fault. A follower reads the feed. Another client writes. The follower looks up a table's columns by
`EXECUTE columns_of ('rx'::regclass)`, and then goes on from `daybook.position`.
Expected: the position is still the feed's (P95), so the next part has that write (P40).
Got: the position has moved past the write, which the follower never sees.
Then a request makes that lookup in its first try, and not in its second, as a client with a cache does.
Expected: a repeat (P14: "queries of pg_catalog make no difference"). Got: 22023.
CONTROL=1 sends the same lookup without PREPARE.
"""

import os

import psycopg
from rig import Cluster, run

QUERY = "SELECT attname FROM pg_attribute WHERE attrelid ="
CONTROL = os.environ.get("CONTROL") == "1"
LOOKUP = f"{QUERY if CONTROL else 'EXECUTE columns_of'} ('rx'::regclass)"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db, c.connect() as writer:

        def poll() -> object:
            after = db.info.parameter_status("daybook.position")
            return db.execute(f"SELECT new ->> 'id' FROM daybook.changes({after}, 'rx')").fetchall()

        db.execute(f"CREATE TABLE rx (id int PRIMARY KEY); PREPARE columns_of AS {QUERY} $1")
        writer.execute("INSERT INTO rx VALUES (1)")
        assert poll() == [("1",)]
        writer.execute("INSERT INTO rx VALUES (2)")
        db.execute(LOOKUP)
        if (rows := poll()) != [("2",)]:
            wrong.append(f"the feed's next part: expected key 2, got {rows}")

        for lookup in (LOOKUP, ""):
            try:
                db.execute(f"""BEGIN; SET LOCAL daybook.request_id = 'order-17'; {lookup};
                    INSERT INTO rx VALUES (3); COMMIT""")
            except psycopg.errors.InvalidParameterValue:
                wrong.append("a repeat without the lookup: expected success, got 22023")
    return wrong


run(check)

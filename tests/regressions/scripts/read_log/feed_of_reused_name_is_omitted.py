"""`readers()` drops a feed that showed the record, once the horizon has passed a swap of tables.

Promise: read-log.md: "Reads under the table's earlier names count", and a read is listed if "one of its tables may have been replaced by this one".
Steps: a client reads record 7 from the feed of `incoming`. That table becomes `rx`, and a new `incoming` is made.
Later a copy of `rx` takes its name. The client is listed. Then the horizon moves.
Expected: still listed. Got: nobody. CONTROL=1 makes no new `incoming`.
"""

import os

from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as reader:
        db.execute("CREATE TABLE incoming (id int PRIMARY KEY, drug text)")
        db.execute("INSERT INTO incoming VALUES (7, 'warfarin')")
        assert "warfarin" in str(
            reader.execute("SELECT * FROM daybook.changes(0, 'incoming')").fetchall()
        )
        db.execute("ALTER TABLE incoming RENAME TO rx")
        if os.environ.get("CONTROL") != "1":
            db.execute("CREATE TABLE incoming (id int PRIMARY KEY, drug text)")
        db.execute("""CREATE TABLE copy (id int PRIMARY KEY, drug text); INSERT INTO copy SELECT * FROM rx;
            DROP TABLE rx; ALTER TABLE copy RENAME TO rx""")

        def is_listed() -> bool:
            listed = db.execute("SELECT session FROM daybook.readers('rx', '7')").fetchall()
            return (reader.info.backend_pid,) in listed

        assert is_listed()
        db.execute("CREATE TABLE later (id int)")
        db.execute(f"CALL daybook.advance_horizon({db.info.parameter_status('daybook.position')})")
        return ["the feed's reader left readers() when the horizon moved"] * (not is_listed())


run(check)

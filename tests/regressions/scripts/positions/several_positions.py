"""A query of two positions has no receipt that replays, or its reader is missing from readers().

Steps: two tables swap names between the positions, and get a policy afterwards. Ann joins the positions, by
number and by time, and takes receipts. Then the horizon passes the earlier one.
Expected: her own rows, receipts that replay, her name among the readers of both tables, and then YD002.
CONTROL=1 leaves the names as they are.
"""

import os

import psycopg
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
SETUP = """CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE TABLE other (id INT PRIMARY KEY);
    CREATE TABLE rx (id INT PRIMARY KEY, who TEXT, n INT); INSERT INTO rx VALUES (1, 'ann', 1), (2, 'bob', 1);
    CREATE TABLE ry (n BIGINT, who TEXT, id INT PRIMARY KEY); INSERT INTO ry SELECT n, who, id FROM rx"""
SWAP = "ALTER TABLE rx RENAME TO t; ALTER TABLE ry RENAME TO rx; ALTER TABLE t RENAME TO ry"
POLICY = """GRANT SELECT ON {0} TO ann; ALTER TABLE {0} ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON {0} USING (who = current_user)"""
QUERY = "SELECT id, x.n, y.n FROM rx AS OF {0} {1} x FULL JOIN rx AS OF {0} {2} y USING (id) ORDER BY id"
ROWS = [(1, 1, 2), (2, None, 2)]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        found, stamps = [], []
        for script in (SETUP, f"{'' if CONTROL else SWAP}; UPDATE rx SET n = 2, who = 'ann'"):
            db.execute(script.encode())
            stamps += db.execute("SELECT _position::text, _time::text FROM rx LIMIT 1").fetchall()
            db.execute("SELECT pg_sleep(0.01)")
        for table in ("rx", "ry"):
            db.execute(POLICY.format(table).encode())
        ann, receipts = c.connect(user="ann", password="pw"), []
        for kind, *points in zip(("POSITION", "TIME"), *stamps, strict=True):
            for operands, given in [(["%s"] * 2, points), ([f"'{it}'" for it in points], [])]:
                query = QUERY.format(kind, *operands).encode()
                if (
                    rows := ann.execute(query, given, prepare=True, binary=True).fetchall()
                ) != ROWS:
                    found.append(f"{query!r}: {rows}")
            asked = [QUERY.format(kind, "$1", "$2"), points]
            receipts += ann.execute("SELECT daybook.receipt(%s, %s, NULL)", asked).fetchall()
        for table, expected in [("rx", True), ("ry", not CONTROL), ("other", False)]:
            reads = db.execute("SELECT 1 FROM daybook.readers(%s, '1') WHERE role = 'ann'", [table])
            if bool(reads.fetchall()) != expected:
                found.append(f"whether Ann read {table} should be {expected}")
        # By the later names, this asks `ry` for another record alone. But `rx` was that table too.
        both = "SELECT x.n FROM rx AS OF POSITION %s x, ry AS OF POSITION %s y WHERE y.id = 2"
        ann.execute(both, [position for position, _ in stamps])
        listed = db.execute("SELECT statement FROM daybook.readers('ry', '1') WHERE role = 'ann'")
        if not any("y.id" in statement for (statement,) in listed):
            found.append("a read under the table's earlier name was cleared")

        db.execute(f"CALL daybook.advance_horizon({stamps[1][0]})".encode())
        try:
            ann.execute(QUERY.format("POSITION", stamps[0][0], stamps[1][0]).encode())
            found.append("an expired position was read")
        except psycopg.Error as error:
            found += [] if error.sqlstate == "YD002" else [f"an expired position: {error}"]
        daybook("backup", "--config", c.config, "--to", c.scratch / "log").check_returncode()
        replay = ["--signers", "1", "--log", c.scratch / "log"]
        for (receipt,) in receipts:
            (file := c.scratch / "receipt.json").write_text(receipt)
            verdict = daybook("receipt", "verify", file, "--keys", c.config, *replay)
            if verdict.returncode != 0:
                found.append(f"{receipt}: {verdict.stderr}")
        return found


run(check)

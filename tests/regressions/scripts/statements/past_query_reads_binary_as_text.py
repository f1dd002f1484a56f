"""Once a column is renamed, a query of the past reads its binary arguments as text, and answers for another key.

Promise: P24, P25 and P38: one statement at one position gives the same bytes, whatever the schema has become since.
Steps: ask `SELECT v FROM t AS OF POSITION $1 WHERE k = $2`, with $2 binary and of no declared type, as libpq allows
and as node-postgres sends every Buffer. Rename `v`. Ask exactly the same again. Then the same with INSERT ... SELECT.
Expected: the same rows, or 0A000.
Got: the integer 808464439, whose bytes are "0007", finds the row of 7. A BYTEA with a backslash finds another row,
and is stored as other bytes. Most other values get 22021, "invalid byte sequence".
"""

import os
import struct

from rig import Cluster, run

BIG = int.from_bytes(b"0007")
SLASHES = b"a\\\\b"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (k INT PRIMARY KEY, b BYTEA, v TEXT)")
        db.execute("CREATE TABLE copied (v TEXT, b BYTEA)")
        for row in (7, b"a\\b", "Ana"), (BIG, SLASHES, "Bo"), (8, b"\xff\x00", "Cy"):
            db.execute("INSERT INTO t VALUES (%s, %s, %s)", row)
        position = (db.info.parameter_status("daybook.position") or "").encode()

        def ask(sql: str, argument: bytes) -> object:
            result = db.pgconn.exec_params(sql.encode(), [position, argument], None, [0, 1])
            rows = [result.get_value(n, 0) for n in range(result.ntuples)]
            return result.error_field(ord("C")) or rows

        keys = ("k", struct.pack("!i", BIG)), ("b", SLASHES), ("b", b"\xff\x00")
        questions = [(f"SELECT v FROM t AS OF POSITION $1 WHERE {n} = $2", key) for n, key in keys]
        before = [ask(*question) for question in questions]
        assert before == [[b"Bo"], [b"Bo"], [b"Cy"]], before
        if not os.environ.get("CONTROL"):
            db.execute("ALTER TABLE t RENAME v TO name")
        wrong = [
            f"{question}: expected {was}, got {now}"
            for question, was in zip(questions, before, strict=True)
            if (now := ask(*question)) not in (was, b"0A000")
        ]
        ask(
            "INSERT INTO copied (v, b) SELECT v, $2::bytea FROM t AS OF POSITION $1 WHERE k = 8",
            SLASHES,
        )
        stored = db.execute("SELECT b FROM copied").fetchall()
        if stored not in ([], [(SLASHES,)]):
            wrong.append(f"an insert from the past: expected {SLASHES!r}, stored {stored}")
        return wrong


run(check)

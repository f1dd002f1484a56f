"""now() is not the time asked for, by some way of asking AS OF TIME.

Expected: that time in a plain query, a transaction, a cursor, a COPY and a receipt, and the time in the read's record.
In an insert from the past, today's. CONTROL=1 asks for the time of an entry.
"""

import json
import os
import time
from datetime import datetime

from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("SET TimeZone = 'UTC'; CREATE TABLE rx (id INT PRIMARY KEY)")
        db.execute("CREATE TABLE seen (at TIMESTAMPTZ); INSERT INTO rx VALUES (1)")
        later = "0 s" if CONTROL else "0.123456 s"
        [(asked, text)] = db.execute(
            "SELECT t, t::text FROM (SELECT _time + %s::interval AS t FROM rx) x", [later]
        )
        time.sleep(0.3)
        db.execute("INSERT INTO rx VALUES (2)")
        query = f"SELECT now() FROM rx AS OF TIME '{text}' WHERE id = 1"
        by_parameter = "SELECT current_timestamp FROM rx AS OF TIME %s"
        got = {"a parameter": db.execute(by_parameter, [asked]).fetchall()}
        got["a literal"] = db.execute(query).fetchall()
        with db.transaction(), db.cursor("c") as cursor:
            got["a transaction"] = db.execute(query).fetchall()
            got["a cursor"] = cursor.execute(query).fetchall()
        with db.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
            got["COPY"] = [(datetime.fromisoformat(row[0]),) for row in copy.rows()]
        wrong = [
            f"{way}: expected {asked}, got {rows}"
            for way, rows in got.items()
            if rows != [(asked,)]
        ]

        [(made,)] = db.execute("SELECT daybook.receipt(%s, '{}', NULL)", [query])
        receipt = json.loads(made)
        if (receipt["answer"]["rows"], receipt.get("now")) != ([[text]], text):
            wrong.append(f"expected a receipt with {text}, got {receipt['answer']}")
        record = "SELECT parameters FROM daybook.reads WHERE statement LIKE 'SELECT current_time%'"
        recorded = wait_for("the record", lambda: db.execute(record).fetchall())
        wrong += [f"expected {text} in the record, got {recorded}"] * (recorded != [([text],)])
        [(written,)] = db.execute(f"INSERT INTO seen {query} RETURNING at")
        return wrong + [f"an insert wrote {written} for now()"] * (written <= asked)


run(check)

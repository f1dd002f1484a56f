"""The horizon changes a retained version's `_op`, in three cases.

Steps: write as below, ask history() for one key from the last write, move the horizon there, and ask the same again.
- `bulk`: a reload that drops its added key first and adds it again after, in one transaction.
- `rebuilt`: a row's key is changed, and later the added key is dropped and added again in one transaction.
- `stored`: a plain reload that 0.3.0 wrote.
Expected: the same one `initial` row both times, at the position of its last version. With no start, YD002.
Got: an `update` became an `insert`, or the reverse.

CONTROL=1 leaves the key alone, and has the new build do the plain reload.
"""

import os

import psycopg
from rig import Cluster, run
from stored import THIS_BUILD, Stored

CONTROL = os.environ.get("CONTROL") == "1"
FILL = "INSERT INTO @ SELECT generate_series(1, 2000), 100;"
RELOAD = "TRUNCATE @; INSERT INTO @ SELECT generate_series(1, 2000), 250;"
KEY = "ALTER TABLE @ ADD PRIMARY KEY (id);"
DROP, ADD = ("", "") if CONTROL else ("ALTER TABLE @ DROP CONSTRAINT @_pkey;", KEY)
KEYLESS = "CREATE TABLE @ (id INT, cents INT);"
STORIES = {
    "stored": ["CREATE TABLE @ (id INT PRIMARY KEY, cents INT)", FILL, RELOAD],
    "bulk": [KEYLESS + KEY, FILL, DROP + RELOAD + ADD],
    "rebuilt": [
        KEYLESS + KEY,
        "INSERT INTO @ VALUES (1, 100)",
        "UPDATE @ SET id = 7",
        DROP + ADD + "SELECT 1",
    ],
}


def tell(c: Cluster, *tables: str) -> None:
    with c.connect() as db:
        for table in tables:
            for script in STORIES[table]:
                db.execute(script.replace("@", table).encode())


def check() -> list[str]:
    with Stored(THIS_BUILD if CONTROL else "0.3.0", lambda c: tell(c, "stored")) as c:
        tell(c, "bulk", "rebuilt")
        with c.connect() as db:
            db.execute("SELECT * FROM bulk LIMIT 1")
            at = db.info.parameter_status("daybook.position")

            def ask(start: str) -> list[list[tuple[object, ...]]]:
                sql = f"SELECT _position, _op FROM history(@) AS OF POSITION {at} WHERE id = 7"
                calls = [sql.replace("@", f"'{table}'{start}") for table in STORIES]
                return [db.execute(call.encode()).fetchall() for call in calls]

            expected = [[(rows[-1][0], "initial")] for rows in ask("")]
            got = {"before": ask(f", {at}")}
            db.execute(f"CALL daybook.advance_horizon({at})".encode())
            got["after"] = ask(f", {at}")
            wrong = [f"{when}: {it}, not {expected}" for when, it in got.items() if it != expected]
            try:
                wrong.append(f"with no start: {ask('')}, not YD002")
            except psycopg.DatabaseError as error:
                assert error.sqlstate == "YD002", error
    return wrong


run(check)

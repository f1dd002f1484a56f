"""The repeat of a committed transaction fails, once the horizon has passed a position that it read.

Steps: under a request id, a transaction reads a dose AS OF a position and inserts a correction. It commits. The
horizon moves on. The same statements are sent again under the same id.
Expected: the first results and position. Ids are remembered "wherever the retention horizon is", and a repeat "runs
nothing".
Got: YD002 at the query, and COMMIT answers ROLLBACK. That error says that nothing was written, and the write is
saved.
CONTROL=1 leaves the horizon where it is.
"""

import os

import psycopg
from rig import Cluster, run


def correct(db: psycopg.Connection, position: int) -> str:
    try:
        with db.transaction():
            db.execute("SELECT set_config('daybook.request_id', 'correction-1', true)")
            [(mg,)] = db.execute("SELECT mg FROM rx AS OF POSITION %s WHERE id = 1", [position])
            db.execute("INSERT INTO correction VALUES (1, %s)", [mg])
    except psycopg.DatabaseError as error:
        return str(error.sqlstate)
    return f"position {db.info.parameter_status('daybook.position')}"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id INT PRIMARY KEY, mg INT); CREATE TABLE correction (rx INT, mg INT)"
        )
        [(position,)] = db.execute("INSERT INTO rx VALUES (1, 5) RETURNING _position")
        first = correct(db, position)
        assert first.startswith("position"), first
        if os.environ.get("CONTROL") != "1":
            db.execute("CALL daybook.advance_horizon(%s)", [position + 1])
        second = correct(db, position)
        return [f"the first try committed at {first}, and its repeat got {second}"] * (
            first != second
        )


run(check)

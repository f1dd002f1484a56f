"""Once the horizon passes a reload, `history()` says that a row which was changed had been created there.

Steps: a table of 2,000 prices is reloaded in one transaction, by TRUNCATE and INSERT, as a nightly job would. List
one row's history. Move the horizon to the reload, and list it again.

Expected: the version that was an `update` keeps its position and values, and is `initial`.
Got: it was an `insert`, so a query for new records found every reloaded row.

CONTROL=1 empties the table with DELETE.
"""

import os

from rig import Cluster, run

EMPTY = "DELETE FROM price" if os.environ.get("CONTROL") == "1" else "TRUNCATE price"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE price (id INT PRIMARY KEY, cents INT)")
        db.execute("INSERT INTO price SELECT n, 100 FROM generate_series(1, 2000) n")
        db.execute(
            f"BEGIN; {EMPTY}; INSERT INTO price SELECT n, 250 FROM generate_series(1, 2000) n; COMMIT".encode()
        )
        at = db.info.parameter_status("daybook.position")
        query = "SELECT _position::text, _op, cents FROM history('price') WHERE id = 7"
        assert db.execute(query).fetchall()[-1] == (at, "update", 250)
        db.execute(f"CALL daybook.advance_horizon({at})".encode())
        after = db.execute(query).fetchall()
        return [] if after == [(at, "initial", 250)] else [f"the update at {at} became {after}"]


run(check)

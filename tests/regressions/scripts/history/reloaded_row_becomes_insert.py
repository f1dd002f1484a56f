"""Once the horizon passes a reload, `history()` says that a row which was changed had been created there.

Steps: a table of 2,000 prices is reloaded in one transaction, by TRUNCATE and INSERT, as a nightly job would. Ask
`history()` for one row AS OF the reload. Move the horizon to the reload, and ask the very same question again.

Expected (P38, P39): the version that is current at the horizon stays as it was: an `update`. It does after the same
reload by DELETE, or of a table of under 1,000 rows.
Got: the same version, at the same position, is now an `insert`. A query for the changes (`_op = 'update'`) loses every
reloaded row, and one for new records finds them all.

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
        query = (
            f"SELECT _position, _op, cents FROM history('price') AS OF POSITION {at} WHERE id = 7"
        )
        before = db.execute(query.encode()).fetchall()[-1]
        db.execute(f"CALL daybook.advance_horizon({at})".encode())
        after = db.execute(query.encode()).fetchall()
        return [] if after == [before] else [f"{query}: the version {before} became {after}"]


run(check)

"""UPDATE ... FROM and DELETE ... USING fail for a column that they do not use (docs/sql.md, "When an expression fails").

Steps: a view has the column `qty / days`, and one row has 0 days. Three writes join to it. None needs that value.
Expected: PostgreSQL 15's counts. The manual says that such a column "is an error where that value is used". Each gets 22012.
CONTROL=1 divides by `nullif(days, 0)`.
"""

import os

import psycopg
import pytest
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
DAYS = "nullif(days, 0)" if CONTROL else "days"
#: These need the value, so they must fail if it does.
USES = [] if CONTROL else ["daily", "1 RETURNING daily", "1 RETURNING *", "(SELECT daily)"]
SCHEMA = f"""CREATE TABLE rx (id int PRIMARY KEY, n int); INSERT INTO rx VALUES (1, 0), (2, 0);
CREATE TABLE fill (id int PRIMARY KEY, qty int, days int); INSERT INTO fill VALUES (1, 4, 2), (2, 4, 0);
CREATE VIEW dose AS SELECT id, days, qty / {DAYS} AS daily FROM fill"""
WRITES = {
    "UPDATE rx SET n = days FROM dose WHERE dose.id = rx.id": 2,
    "UPDATE rx SET n = CASE WHEN days <> 0 THEN daily END FROM dose WHERE dose.id = rx.id": 2,
    "DELETE FROM rx USING dose WHERE dose.id = rx.id AND days = 0": 1,
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(SCHEMA)
        for use in USES:
            with pytest.raises(psycopg.errors.DivisionByZero):
                sets, _, shows = use.partition(" RETURNING")
                shows = shows and f"RETURNING {shows}"
                db.execute(f"UPDATE rx SET n = {sets} FROM dose WHERE dose.id = rx.id {shows}")
        for write, count in WRITES.items():
            try:
                assert db.execute(write).rowcount == count
            except psycopg.DataError as error:
                wrong.append(f"{write} got {error.sqlstate}, expected {count} rows")
    return wrong


run(check)

"""A repeat is given rows that its role can no longer read in any way, if the view looks up its own table (P14; left of S51).

A view shows the people of the reader's own shop, which it finds in the same table. A clerk's request reads
it. The clerk's row is deleted, and the horizon passes that. The clerk repeats the request.
Expected: 40003, as with a lookup in another table. Got: the rows.
CONTROL=1 looks the shop up in another table.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
STAFF = "staff" if CONTROL else "people"
SCHEMA = f"""CREATE TABLE people (name text, shop int, drug text); CREATE TABLE staff (name text, shop int);
INSERT INTO people VALUES ('ann', 1, 'methadone'); INSERT INTO {STAFF} VALUES ('clerk', 1); CREATE TABLE notes (n int);
CREATE VIEW shown AS SELECT drug FROM people WHERE shop IN (SELECT shop FROM {STAFF} WHERE name = current_user);
CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT ON shown TO clerk; GRANT ALL ON notes TO clerk"""
REQUEST = "BEGIN; SET LOCAL daybook.request_id = 'r'; INSERT INTO notes VALUES (1); SELECT * FROM shown; COMMIT"


def ask(db: psycopg.Connection, sql: str) -> object:
    """The last rows that `sql` gives, or its error."""
    try:
        cursor, rows = db.execute(sql, prepare=False), None
        while True:
            rows = cursor.fetchall() if cursor.description else rows
            if not cursor.nextset():
                return rows
    except psycopg.DatabaseError as error:
        return f"{error.sqlstate}: {error.diag.message_primary}"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(SCHEMA)
        clerk = c.connect(user="clerk", password="pw")
        assert "methadone" in str(ask(clerk, REQUEST))
        db.execute(f"DELETE FROM {STAFF} WHERE name = 'clerk'")
        db.execute(f"CALL daybook.advance_horizon({db.info.parameter_status('daybook.position')})")
        assert ask(clerk, "SELECT * FROM shown") == []
        again = str(ask(clerk, REQUEST))
        return [f"the repeat gets {again}"] * ("methadone" in again)


run(check)

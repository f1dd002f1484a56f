"""The build of an index that was rolled back still runs after the commit, and fills another index with dead rows.

Steps: on a table of 3,000 rows with a unique column: BEGIN; SAVEPOINT; CREATE INDEX twice; ROLLBACK TO; TRUNCATE; COMMIT.
Expected: the table and its indexes are empty.
Got: the unique index holds an entry for each truncated row. In an empty table, INSERT gets 23505, and
ON CONFLICT DO NOTHING drops the row without a word.
"""

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, code int UNIQUE, n int)")
        db.execute("INSERT INTO rx SELECT g, g, g FROM generate_series(1, 3000) g")
        for statement in [
            "BEGIN",
            "SAVEPOINT a",
            "CREATE INDEX ON rx (n)",
            "CREATE INDEX ON rx (n, code)",
            "ROLLBACK TO a",
            "TRUNCATE rx",
            "COMMIT",
        ]:
            db.execute(statement)
        assert db.execute("SELECT count(*) FROM rx").fetchone() == (0,)
        if db.execute("INSERT INTO rx VALUES (1, 1, 1) ON CONFLICT DO NOTHING").rowcount != 1:
            wrong.append(
                "ON CONFLICT DO NOTHING dropped a row that was inserted into an empty table"
            )
        try:
            db.execute("INSERT INTO rx VALUES (2, 2, 2)")
        except psycopg.Error as error:
            wrong.append(
                f"an insert of a new code got {error.sqlstate}: {error.diag.message_detail}"
            )
        db.execute("INSERT INTO rx VALUES (5, 99999, 5)")
        if found := db.execute("SELECT id, code FROM rx WHERE code = 5").fetchall():
            wrong.append(f"WHERE code = 5 should find nothing, and found {found}")
    return wrong


run(check)

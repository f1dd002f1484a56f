"""A view of a table's feed loses changes, and gains another table's, once its table takes a name that was used before.

Steps: `rx` was swapped in, and its predecessor kept as `rx_old`. Make a view of its feed, and delete a row. Then drop
`rx_old`, and give `rx` that name.
Expected: the view gives what it gave before. CONTROL=1 renames nothing.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (1)")
        db.execute("""ALTER TABLE rx RENAME TO rx_old;
            CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (2), (3)""")
        db.execute("""CREATE VIEW feed AS
            SELECT op, (coalesce(new, old) ->> 'id')::int FROM daybook.changes(0, 'rx')""")
        db.execute("DELETE FROM rx WHERE id = 3")
        before = db.execute("SELECT * FROM feed").fetchall()
        assert [id for _, id in before] == [1, 1, 2, 3, 3], before
        db.execute("DROP TABLE rx_old")
        if not CONTROL:
            db.execute("ALTER TABLE rx RENAME TO rx_old")
        after = db.execute("SELECT * FROM feed").fetchall()
        return [f"the view gave {before}, and now gives {after}"] * (after != before)


run(check)

"""A copy that is kept from a named feed, in parts, has a deleted row for ever.

Steps: each night a job loads a new table, drops `rx`, tidies the new one and gives it that name. A follower's part ends
between one night's DROP and its RENAME, and the follower asks for the rest after the next night.
Expected: the copy has the table's rows, and the parts equal the whole feed. CONTROL=1 leaves out the second night.
"""

import os

from feed import copy_from
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
FEED = "SELECT op, (coalesce(new, old) ->> 'id')::int FROM daybook.changes"


def follow(names: str) -> list[str]:
    with Cluster() as c, c.connect() as db:

        def swap(kept: int) -> object:
            db.execute("CREATE TABLE staging (id int PRIMARY KEY)")
            db.execute("INSERT INTO staging VALUES (%s), (%s)", [kept, -kept])
            db.execute("DROP TABLE rx")
            dropped = db.info.parameter_status("daybook.position")
            db.execute("DELETE FROM staging WHERE id < 0")
            db.execute("ALTER TABLE staging RENAME TO rx")
            return dropped

        db.execute("""CREATE TABLE other (id int PRIMARY KEY);
            CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (1)""")
        end = swap(2)
        got = db.execute(f"{FEED}(0, {names}) WHERE position <= {end}".encode()).fetchall()
        if not CONTROL:
            swap(3)
        got += db.execute(f"{FEED}({end}, {names})".encode()).fetchall()
        whole = db.execute(f"{FEED}(0, {names})".encode()).fetchall()
        copy, rows = copy_from(got), [id for (id,) in db.execute("SELECT id FROM rx")]
        wrong = [f"{names}: the copy has {copy}, and the table {rows}"] * (copy != rows)
        return wrong + [f"{names}: the parts gave {got}, the feed has {whole}"] * (got != whole)


run(lambda: follow("'rx'") + follow("'other', 'rx'"))

"""A copy kept from the change feed loses rows if the table's primary key came by ALTER TABLE, as a dump's keys do.

Steps: in one transaction, delete record 2 and give record 1 its number. In another, add 1 to every number. Keep a
copy by the plain rule: for each row of the feed in turn, remove `old`'s key and store `new`. Do this for a table
with a declared key, and for one with an added key.
Expected: both copies equal their tables. The feed is "within an entry by table and key" (docs/change-feed.md).
Got: with the added key the feed is by hidden key. It says "1 became 2" and then "2 was deleted", so the copy has no
record 2. It says "3 became 4" and then "4 became 5", so the copy has no record 4.
"""

from rig import Cluster, run

TABLES = {
    "declared": "CREATE TABLE declared (id int PRIMARY KEY, name text)",
    "added": "CREATE TABLE added (id int, name text); ALTER TABLE added ADD PRIMARY KEY (id)",
}
CHANGES = [
    "INSERT INTO {0} VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd')",
    "BEGIN; DELETE FROM {0} WHERE id = 2; UPDATE {0} SET id = 2 WHERE id = 1; COMMIT",
    "UPDATE {0} SET id = id + 1",
]


def check() -> list[str]:
    wrong = []
    with Cluster() as cluster, cluster.connect() as db:
        for table, create in TABLES.items():
            db.execute(create)
            for change in CHANGES:
                change = change.format(table)
                copy = dict(db.execute(f"SELECT id, name FROM {table}").fetchall())
                after = db.execute("SELECT position FROM daybook.applied").fetchall()[0][0]
                db.execute(change)
                for old, new in db.execute(
                    "SELECT old, new FROM daybook.changes(%s, %s)", [after, table]
                ):
                    if old:
                        copy.pop(old["id"], None)
                    if new:
                        copy[new["id"]] = new["name"]
                rows = dict(db.execute(f"SELECT id, name FROM {table}").fetchall())
                if copy != rows:
                    wrong.append(f"after {change}: expected the copy to be {rows}, got {copy}")
    return wrong


run(check)

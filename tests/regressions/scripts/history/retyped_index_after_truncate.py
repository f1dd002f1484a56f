"""history() and diff() lose the versions from before a TRUNCATE, once an indexed column has changed its type.

Steps: fill an indexed table with 2,000 rows, and TRUNCATE it. Drop the index, change the column's type, and
create the index again, which is the only way to convert an indexed column. Ask for one value of that column.
Expected: the insert and the delete of the row that had it, as the same question gives without the index.
Got: no rows. The index from before the TRUNCATE, whose keys are of the old type, is searched with a key of the new.
"""

from rig import Cluster, run

CHANGES = [
    ("int", "g", "text", "'5'"),
    ("int", "g", "numeric(12, 2)", "5"),
    ("date", "DATE '2020-01-01' + g", "timestamp", "'2020-01-06'"),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as cluster, cluster.connect() as db:
        for case, (old, values, new, sought) in enumerate(CHANGES):
            table = f"rx{case}"
            db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, code {old})")
            db.execute(f"CREATE INDEX {table}_code ON {table} (code)")
            db.execute(f"INSERT INTO {table} SELECT g, {values} FROM generate_series(1, 2000) g")
            filled = db.execute(f"SELECT max(_position) FROM {table}").fetchall()[0][0]
            db.execute(f"TRUNCATE {table}")
            emptied = db.execute(f"SELECT max(_position) FROM history('{table}')").fetchall()[0][0]
            db.execute(f"DROP INDEX {table}_code")
            db.execute(f"ALTER TABLE {table} ALTER code TYPE {new}")
            sources = [f"history('{table}')", f"diff('{table}', {filled}, {emptied})"]
            questions = [
                f"SELECT id, _op FROM {source} WHERE code = {sought}" for source in sources
            ]
            without = [db.execute(question).fetchall() for question in questions]
            assert without == [[(5, "insert"), (5, "delete")], [(5, "delete")]], without
            db.execute(f"CREATE INDEX {table}_code ON {table} (code)")
            for question, wanted in zip(questions, without):
                if (got := db.execute(question).fetchall()) != wanted:
                    wrong.append(f"{old} to {new}, {question}: expected {wanted}, got {got}")
    return wrong


run(check)

"""In the transaction that makes an index, history() and diff() find nothing through it.

Steps: fill a table. BEGIN, make an index, a unique index or a primary key, and ask history() and diff() for one
value of its column. Copy the answer to another table, and COMMIT.
Expected: the rows that the same questions give before BEGIN and after COMMIT ("No answer depends on whether an
index exists").
Got: no rows, and the empty copy commits. The index is marked as covering the past at once, but its entries are
the transaction's own writes, and reads of the past see only what has committed.
"""

from rig import Cluster, run

# A plain index is filled inside its transaction only if the table is small.
CHANGES = [
    (900, "CREATE INDEX ON {table} (number)"),
    (20_000, "CREATE UNIQUE INDEX ON {table} (number)"),
    (20_000, "ALTER TABLE {table} ADD PRIMARY KEY (number)"),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as cluster, cluster.connect() as db:
        db.execute("CREATE TABLE report (source text, quantity int)")
        for case, (rows, change) in enumerate(CHANGES):
            table = f"rx{case}"
            change = change.format(table=table)
            db.execute(f"CREATE TABLE {table} (number int, quantity int)")
            db.execute(f"INSERT INTO {table} SELECT g, 30 FROM generate_series(1, {rows}) g")
            db.execute(f"UPDATE {table} SET quantity = 60 WHERE number = 5")
            last = db.execute(f"SELECT max(_position) FROM {table}").fetchall()[0][0]
            sources = [f"history('{table}')", f"diff('{table}', 0, {last})"]
            questions = [
                f"SELECT quantity, _op FROM {source} WHERE number = 5" for source in sources
            ]
            before = [db.execute(question).fetchall() for question in questions]
            with db.transaction():
                db.execute(change)
                for question, wanted in zip(questions, before):
                    if (got := db.execute(question).fetchall()) != wanted:
                        wrong.append(f"after {change}, {question}: expected {wanted}, got {got}")
                db.execute(
                    f"INSERT INTO report SELECT '{table}', quantity FROM history('{table}') WHERE number = 5"
                )
            copied = db.execute("SELECT quantity FROM report WHERE source = %s", [table]).fetchall()
            if copied != [(30,), (60,)]:
                wrong.append(
                    f"after {change}, the committed copy of the history: expected [(30,), (60,)], got {copied}"
                )
    return wrong


run(check)

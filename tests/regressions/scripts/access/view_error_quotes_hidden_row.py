"""An ordinary condition on a view gives an error that quotes a row which the view leaves out.

Steps: a view `typed` casts a text column to a number. A second view over it leaves out sealed results, and is all that
`reader` is granted. SELECT * from it works. The reader then adds WHERE patient = 'bob' AND value > 3.
Expected: no rows. docs/roles.md: "errors tell nothing of those rows".
Got: 22P02, which quotes bob's sealed result. The reader chooses whose, by any column of the view. It shows wherever
the view's own condition uses a function or a cast. Where that is EXISTS, SELECT * alone quotes the row.

With CONTROL=1 the outer view does the cast itself.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
CONDITIONS = [
    "flags ->> 'sealed' IS NULL",
    "test !~ 'HIV'",
    "taken::date < '2026-06-01'",
    "EXISTS (SELECT 1 FROM released WHERE released.id = source.id)",
]


def check() -> list[str]:
    with Cluster() as c:
        admin = c.connect()
        admin.execute("""
            CREATE ROLE reader LOGIN PASSWORD 'pw';
            CREATE TABLE labs (id int PRIMARY KEY, patient text, test text, result text, taken timestamp, flags jsonb);
            INSERT INTO labs VALUES
                (1, 'ann', 'INR', '2.5', '2026-01-01', '{}'),
                (2, 'bob', 'HIV', 'HIV-1 REACTIVE', '2026-09-01', '{"sealed": true}'),
                (3, 'cyd', 'INR', '3.5', '2026-01-01', '{}');
            CREATE TABLE released (id int PRIMARY KEY);
            INSERT INTO released VALUES (1), (3);
            CREATE VIEW typed AS SELECT id, patient, test, result::numeric AS value, taken, flags FROM labs""")
        reader, wrong = c.connect(user="reader", password="pw"), []
        source = "result::numeric AS value FROM labs" if CONTROL else "value FROM typed"
        for number, condition in enumerate(CONDITIONS):
            admin.execute(
                f"CREATE VIEW open{number} AS SELECT id, patient, {source} source WHERE {condition}"
            )
            admin.execute(f"GRANT SELECT ON open{number} TO reader")
            for asked in ("true", "patient = 'bob' AND value > 3"):
                try:
                    rows = reader.execute(f"SELECT * FROM open{number} WHERE {asked}").fetchall()
                    assert "bob" not in str(rows)
                except psycopg.errors.DataError as error:
                    wrong.append(f"a view WHERE {condition}, asked WHERE {asked}: {error}")
        return wrong


run(check)

"""A view is narrowed by replacing it with the same text. Its reader still gets the hidden row, AS OF and by an open cursor.

CONTROL=1 gives the replacement another text of the same meaning.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
CASES = {
    "a NATURAL JOIN": (
        "SELECT l.id, patient FROM labs l NATURAL JOIN released",
        "ALTER TABLE labs ADD site int; ALTER TABLE released ADD site int;"
        "UPDATE labs SET site = id; UPDATE released SET site = 1",
    ),
    "a source view's column": (
        "SELECT id, patient FROM all_labs l WHERE EXISTS (SELECT FROM released r WHERE r.id = l.id AND ok)",
        "ALTER TABLE released ADD ok bool; UPDATE released SET ok = (id = 1)",
    ),
    "a subquery's column": (
        "SELECT id, patient FROM (SELECT id, patient, true AS shown FROM labs) l"
        " WHERE EXISTS (SELECT FROM released r WHERE r.id = l.id AND shown)",
        "ALTER TABLE released ADD shown bool; UPDATE released SET shown = (id = 1)",
    ),
    "a * under INTERSECT": (
        "SELECT id, patient FROM labs WHERE id IN"
        " (SELECT id FROM (SELECT * FROM released INTERSECT SELECT * FROM consent) s)",
        "ALTER TABLE released ADD study int; ALTER TABLE consent ADD study int;"
        "UPDATE released SET study = id; UPDATE consent SET study = 1",
    ),
}


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        return db.execute(sql).fetchall()
    except psycopg.Error as error:
        return error.sqlstate


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE reader LOGIN PASSWORD 'pw'")
        for name, (query, migration) in CASES.items():
            db.execute(
                "CREATE TABLE labs (id int PRIMARY KEY, patient text, ok bool);"
                "CREATE TABLE released (id int); CREATE TABLE consent (id int);"
                "INSERT INTO labs VALUES (1, 'ann', true), (2, 'bob', true);"
                "INSERT INTO released VALUES (1), (2); INSERT INTO consent VALUES (1), (2);"
                f"CREATE VIEW all_labs AS SELECT * FROM labs; CREATE VIEW v AS {query}; GRANT SELECT ON v TO reader"
            )
            db.execute(migration)
            before = db.info.parameter_status("daybook.position")
            with c.connect(user="reader", password="pw") as reader:
                reader.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM v; FETCH 1 FROM c")
                db.execute(
                    f"CREATE OR REPLACE VIEW v AS {query}{' AND true' if CONTROL and 'WHERE' in query else ' WHERE true' if CONTROL else ''}"
                )
                fetched = ask(reader, "FETCH ALL FROM c")
                reader.execute("ROLLBACK")
                assert ask(reader, "SELECT * FROM v") == [(1, "ann")]
                past = ask(reader, f"SELECT * FROM v AS OF POSITION {before}")
            for how, got in (("the cursor", fetched), ("AS OF", past)):
                if "bob" in str(got):
                    wrong.append(f"{name}: the view now hides bob, but {how} gave {got}")
            db.execute("DROP TABLE labs, released, consent CASCADE")
    return wrong


run(check)

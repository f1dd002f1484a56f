"""A query that 0.5.0 answered now fails, and so does the replay of its receipt (P42; from W188's fix).

`rx LEFT JOIN shop ON shop.id = code::int WHERE NOT EXISTS (... bad.code = trim(rx.code))`, where the WHERE
leaves out the codes that are no numbers. 0.5.0 answers, and signs a receipt. Upgrade.
Expected: the same count, and a receipt that verifies. Got: 22P02 for a row that the WHERE leaves out, and
FAILED. docs/sql.md lets a plan decide such an error, but now every plan fails. In a view, the same shape
still tells which hidden rows fail (S55).
CONTROL=1 leaves out `trim`.
"""

import os

import psycopg
from rig import Cluster, daybook, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = """CREATE ROLE clerk LOGIN PASSWORD 'pw'; CREATE TABLE rx (id int PRIMARY KEY, code text);
CREATE TABLE bad (code text PRIMARY KEY); INSERT INTO bad VALUES ('n/a');
CREATE TABLE shop (id int PRIMARY KEY); INSERT INTO shop SELECT generate_series(0, 99);
INSERT INTO rx SELECT g, CASE WHEN g % 10 = 0 THEN 'n/a' ELSE g::text END FROM generate_series(1, 300) g;
GRANT SELECT ON rx, bad, shop TO clerk"""
CODE = "rx.code" if CONTROL else "trim(rx.code)"
QUERY = f"""SELECT count(*) FROM rx LEFT JOIN shop ON shop.id = code::int
WHERE NOT EXISTS (SELECT FROM bad WHERE bad.code = {CODE})"""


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


def make(c: Cluster) -> object:
    with c.connect() as db:
        db.execute(SCHEMA)
    receipt = c.scratch / "receipt.json"
    with c.connect(user="clerk", password="pw") as db:
        first = db.execute(QUERY).fetchall()
        [(text,)] = db.execute("SELECT daybook.receipt(%s, NULL, NULL)::text", [QUERY])
        receipt.write_text(text)
    return receipt, first


def check() -> list[str]:
    with Stored("0.5.0", make) as c:
        receipt, first = c.made
        with c.connect(user="clerk", password="pw") as db:
            got = ask(db, QUERY)
        wrong = [f"the query gave {first}, and now {got}"] * (got != first)
        c.stop(*c.ports)
        done = daybook(
            "receipt",
            "verify",
            receipt,
            "--keys",
            c.config,
            "--signers",
            1,
            "--log",
            c.dir / "log1",
        )
        return [f"a true receipt fails: {done.stderr.strip()}"] * (done.returncode != 0) + wrong


run(check)

"""A true receipt of 0.5.0 fails its replay, if a policy asks about a role that was gone (P42; docs/row-security.md: it "replays whatever has changed since").

On 0.5.0, a policy is `pg_has_role('auditors', 'MEMBER') OR shop = current_user`, and `auditors` has been
dropped. A clerk takes a receipt. The new release replays it.
Expected: it verifies. Got: FAILED. The clerk's live queries get 42704 from the upgrade on, which the manual
now says and the script does not count. Nothing warns of it, and `DROP ROLE` does not look at such policies.
CONTROL=1 keeps the role.
"""

import os

import psycopg
from rig import Cluster, daybook, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = """CREATE ROLE clerk LOGIN PASSWORD 'pw'; CREATE ROLE auditors;
CREATE TABLE rx (id int PRIMARY KEY, shop text); INSERT INTO rx VALUES (1, 'clerk'), (2, 'other');
GRANT SELECT ON rx TO clerk; ALTER TABLE rx ENABLE ROW LEVEL SECURITY;
CREATE POLICY p ON rx USING (pg_has_role('auditors', 'MEMBER') OR shop = current_user)"""
SCHEMA += "" if CONTROL else "; DROP ROLE auditors"
QUERY = "SELECT id FROM rx"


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
        print(f"the query gave {first}, and now {got}")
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
        return [f"a true receipt fails: {done.stderr.strip()}"] * (done.returncode != 0)


run(check)

"""An error shows a record's values, and `readers()` does not list it.

Steps: (a) an UPDATE fails with 0A000, whose message quotes a column of the row. (b) COMMIT fails on a deferred foreign key, and
quotes the key of a row in a table that the transaction never named.
Expected: `readers()` lists the role for the record (P88). Got: nothing.

With CONTROL=1 the error is a failed cast that quotes the same value.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
CAST = ["UPDATE rx SET drug = drug::int::text WHERE id = '88-4410'"]
CASES = {
    "convert_from": ["UPDATE rx SET drug = convert_from('a', drug) WHERE id = '88-4410'"],
    "to_char": ["UPDATE rx SET drug = to_char(1, drug || 'EEEE RN') WHERE id = '88-4410'"],
    "deferred": ["BEGIN", "DELETE FROM drugs", "COMMIT"],
}


def check() -> list[str]:
    with Cluster() as c:
        admin, wrong = c.connect(), []
        admin.execute("""
            CREATE TABLE drugs (name text PRIMARY KEY); INSERT INTO drugs VALUES ('aspirin'), ('methadone');
            CREATE TABLE rx (id text PRIMARY KEY, drug text REFERENCES drugs DEFERRABLE INITIALLY DEFERRED);
            INSERT INTO rx VALUES ('88-4410', 'methadone');
            CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT ALL ON rx, drugs TO clerk""")
        for name, steps in CASES.items():
            clerk, message = c.connect(user="clerk", password="pw"), ""
            clerk.execute(f"SET daybook.person = '{name}'")
            try:
                for sql in CAST if CONTROL else steps:
                    clerk.execute(sql)
            except psycopg.Error as error:
                message = f"{error.sqlstate} {error}".replace("\n", " ")
            clerk.execute("SELECT 1")
            listed = "SELECT 1 FROM daybook.readers('rx', '88-4410') WHERE person = %s"
            if "methadone" in message and not admin.execute(listed, [name]).fetchall():
                wrong.append(f"{name}: not listed, but was told: {message}")
        return wrong


run(check)

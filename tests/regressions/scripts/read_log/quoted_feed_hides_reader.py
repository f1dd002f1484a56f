"""A role with SELECT can read a whole table, and be in no record's `readers()` (P88).

Steps: it calls the feed or history() with a name in single quotes, which PostgreSQL refuses with 42601:
`SELECT new FROM LATERAL daybook.'changes'(0, 'rx')`. The administrator asks readers() for a row that it got.
Expected: the statement is refused, or the role is listed.
Got: the row, and nobody is listed.
CONTROL=1 leaves the quotes out.
"""

import os

import psycopg
from rig import Cluster, run

Q = "" if os.environ.get("CONTROL") == "1" else "'"
CASES = {
    "by_feed": [f"SELECT new FROM LATERAL daybook.{Q}changes{Q}(0, 'rx')"],
    "by_history": [f"SELECT h.drug FROM rx r, LATERAL {Q}history{Q}('rx') h WHERE r.id = 2"],
    "by_view": [
        f"CREATE VIEW mine AS SELECT new FROM {Q}daybook{Q}.changes(0)",
        "SELECT * FROM mine",
    ],
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id int PRIMARY KEY, drug text);
            INSERT INTO rx VALUES (1, 'secret'), (2, 'aspirin');
            GRANT SELECT ON rx TO PUBLIC; GRANT CREATE ON SCHEMA public TO PUBLIC""")
        for role, steps in CASES.items():
            db.execute(f"CREATE ROLE {role} LOGIN PASSWORD 'pw'")
            reader = c.connect(user=role, password="pw")
            try:
                rows = [reader.execute(sql) for sql in steps][-1].fetchall()
            except (psycopg.errors.SyntaxError, psycopg.errors.FeatureNotSupported):
                if not Q:
                    raise
                continue
            assert "secret" in str(rows)
            got = db.execute("SELECT role FROM daybook.readers('rx', '1')").fetchall()
            if (role,) not in got:
                wrong.append(f"{role} got row 1: expected it in readers(), got {got}")
    return wrong


run(check)

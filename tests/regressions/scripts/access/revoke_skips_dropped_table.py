"""REVOKE succeeds, and the role goes on reading a table that was replaced by a copy.

Steps: the role `loader` creates `rx`, fills it, and grants it to `clerk`. The administrator replaces it by a copy of
the same name, which the role `pharmacy` owns. Then:
- `pharmacy` runs REVOKE ALL ON rx FROM clerk.
- The administrator runs REVOKE ALL ON rx FROM loader, and REVOKE ALL ON ALL TABLES IN SCHEMA public FROM loader.
Each role then reads `rx` AS OF a position before the copy, and the change feed.
Expected: 42501 and an empty feed, or a REVOKE that is refused. docs/roles.md: REVOKE "covers the live table and every
dropped one that last had that name", and after it a role "may read none of it".
Got: every REVOKE succeeds with no notice, and both roles read every row.

With CONTROL=1 the table is given to `pharmacy` before it is replaced.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def answer(db: psycopg.Connection, sql: str) -> str:
    try:
        return str(db.execute(sql).fetchall())
    except psycopg.errors.InsufficientPrivilege:
        return ""


def is_accepted(db: psycopg.Connection, *statements: str) -> bool:
    try:
        for sql in statements:
            db.execute(sql)
    except (psycopg.errors.InsufficientPrivilege, psycopg.errors.FeatureNotSupported) as error:
        print(f"refused: {error}")
        return False
    return True


def check() -> list[str]:
    with Cluster() as c:
        admin, names = c.connect(), ("loader", "pharmacy", "clerk")
        for name in names:
            admin.execute(f"CREATE ROLE {name} LOGIN PASSWORD 'pw'")
        admin.execute("GRANT CREATE ON SCHEMA public TO loader")
        loader, pharmacy, clerk = (c.connect(user=name, password="pw") for name in names)
        loader.execute("""
            CREATE TABLE rx (id int PRIMARY KEY, patient text);
            INSERT INTO rx VALUES (1, 'Patient-Zero');
            GRANT SELECT ON rx TO clerk""")
        before = loader.info.parameter_status("daybook.position")
        if CONTROL:
            admin.execute("ALTER TABLE rx OWNER TO pharmacy")
        admin.execute("""
            CREATE TABLE rx_new (id bigint PRIMARY KEY, patient text);
            INSERT INTO rx_new SELECT * FROM rx;
            DROP TABLE rx;
            ALTER TABLE rx_new RENAME TO rx;
            ALTER TABLE rx OWNER TO pharmacy;
            GRANT SELECT ON rx TO clerk, loader""")

        revoked = {}
        if is_accepted(pharmacy, "REVOKE ALL ON rx FROM clerk"):
            revoked["clerk, revoked by the table's owner,"] = clerk
        if is_accepted(
            admin,
            "REVOKE ALL ON rx FROM loader",
            "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM loader",
        ):
            revoked["loader, revoked by the administrator,"] = loader
        wrong = []
        for who, db in revoked.items():
            assert not answer(db, "SELECT * FROM rx")
            for sql in (
                f"SELECT * FROM rx AS OF POSITION {before}",
                "SELECT new FROM daybook.changes(0) LIMIT 1",
            ):
                if "Patient-Zero" in (got := answer(db, sql)):
                    wrong.append(f"{who} ran {sql} and got {got}")
        return wrong


run(check)

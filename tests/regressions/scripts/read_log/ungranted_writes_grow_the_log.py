"""Roles that may only log in write what any role can: outcomes under request ids, and their own passwords.
Expected: each is refused at about 8 MiB, and a grant lifts that. A role that may only create is not bounded.
CONTROL=1 sends no request ids.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
LONG = "repeat('x', 200000)"
WAYS = {
    "failing": [f"SELECT {LONG}::int"],
    "giving_up": ["SAVEPOINT s", f"SELECT {LONG}::int"],
    "changing": [f"ALTER ROLE changing PASSWORD 'pw'; SELECT {LONG}; COMMIT"],
}


def send(db, request: int, statements: list[str]) -> str | None:
    if not CONTROL:
        db.execute(f"SET daybook.request_id = '{request}'")
    try:
        for statement in "BEGIN", *statements:
            db.execute(statement, prepare=False)
    except psycopg.Error as error:
        db.execute("ROLLBACK")
        return error.sqlstate
    return None


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as admin:

        def size() -> int:
            [(total,)] = admin.execute("SELECT sum(length(bytes)) FROM daybook.log")
            return int(total)

        admin.execute("CREATE TABLE t (n int)")
        for role, statements in WAYS.items():
            admin.execute(f"CREATE ROLE {role} LOGIN PASSWORD 'pw'")
            db, before = c.connect(user=role, password="pw"), size()
            answers = [send(db, request, statements) for request in range(80)]
            if (grown := size() - before) > 12 << 20:
                wrong.append(f"{role} grew the log by {grown >> 20} MiB")
            elif answers[0] == "54000" or set(answers) - {answers[0], "54000"}:
                wrong.append(f"{role} got {answers}")
            admin.execute(f"GRANT SELECT ON t TO {role}")
            before = size()
            if (answer := send(db, 80, statements)) != answers[0]:
                wrong.append(f"after a grant {role} got {answer}, and not {answers[0]}")
            elif not CONTROL and size() - before < 200_000:
                wrong.append(f"after a grant the outcome of {role} was not stored")
        for role, place, first in (
            ("maker", "SCHEMA public", "SELECT 1"),
            ("tenant", "DATABASE daybook", "CREATE SCHEMA own; SET search_path = own"),
        ):
            admin.execute(f"CREATE ROLE {role} LOGIN PASSWORD 'pw'")
            admin.execute(f"GRANT CREATE ON {place} TO {role}")
            load = f"INSERT INTO big SELECT {LONG} FROM generate_series(1, 60)"
            db = c.connect(user=role, password="pw")
            if answer := send(db, 0, [first, "CREATE TABLE big (v text)", load, "COMMIT"]):
                wrong.append(f"the first table of {role} got {answer}")
    return wrong


run(check)

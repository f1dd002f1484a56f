"""A repeat of a request that 0.5.0 stored gives no row that a membership, or the request itself, has hidden (P141).

Steps: on that release, a clerk's requests read under policies and through a view. One goes on to
delete its own staff row. After the upgrade she joins a role that the others exclude.
Expected: 40003 for those, and the rows for each request that nothing has hidden. Got: the rows for all.
CONTROL=1 deletes no row, and joins no role.
"""

import os

import psycopg
from rig import Cluster, run
from stored import Stored
from tries import differs

CONTROL = os.environ.get("CONTROL") == "1"
POLICIES = {
    "unless_trainee": "NOT pg_has_role('trainee', 'member')",
    "if_nurse": "pg_has_role('nurse', 'member')",
    **{f"ward{n}": f"EXISTS (SELECT FROM staff WHERE id = {n})" for n in range(1, 5)},
}
WRITE = "INSERT INTO notes VALUES (1)"
# Each request's statements, and whether its rows are hidden in the end.
REQUESTS = [
    (["SELECT n FROM unless_trainee", WRITE], True),
    (["SELECT n FROM shown", WRITE], True),
    (["SELECT n FROM ward1", f"DELETE FROM staff WHERE id = {0 if CONTROL else 1}", WRITE], True),
    (["SELECT n FROM if_nurse", WRITE], False),
    (["SELECT n FROM ward2", WRITE], False),
    (["INSERT INTO staff VALUES (3)", "SELECT n FROM ward3", WRITE], False),
    (["UPDATE staff SET name = 'Ann' WHERE id = 4", "SELECT n FROM ward4"], False),
]


def ask(c: Cluster, number: int) -> object:
    with c.connect(user="clerk", password="pw") as db:
        try:
            with db.transaction():
                db.execute(f"SET LOCAL daybook.request_id = 'r{number}'")
                done = [db.execute(sql) for sql in REQUESTS[number][0]]
                return [row for it in done if it.description for row in it]
        except psycopg.Error as error:
            return error.sqlstate


def make(c: Cluster) -> None:
    db = c.connect()
    db.execute("""CREATE ROLE trainee; CREATE ROLE nurse; CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT nurse TO clerk;
        CREATE TABLE staff (id int PRIMARY KEY, name text); INSERT INTO staff VALUES (1), (2), (4);
        CREATE TABLE notes (n int); CREATE TABLE rx (n int); INSERT INTO rx VALUES (7);
        CREATE VIEW shown AS SELECT n FROM rx WHERE NOT pg_has_role('trainee', 'member');
        GRANT ALL ON staff, notes, shown TO clerk""")
    for table, test in POLICIES.items():
        db.execute(f"""CREATE TABLE {table} (n int); INSERT INTO {table} VALUES (7); GRANT SELECT ON {table} TO clerk;
            ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON {table} USING ({test})""")
    assert all(ask(c, number) == [(7,)] for number in range(len(REQUESTS)))


def check() -> list[str]:
    with Stored("0.5.0", make) as c:
        if not CONTROL:
            c.connect().execute("GRANT trainee TO clerk")
        return [
            line
            for number, (steps, is_hidden) in enumerate(REQUESTS)
            for line in differs(
                "; ".join(steps), ask(c, number), "40003" if is_hidden and not CONTROL else [(7,)]
            )
        ]


run(check)

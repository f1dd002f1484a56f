"""Views, checks and defaults of 0.3.0 keep working, in forms that new statements refuse or read anew.

Steps: under 0.3.0, store each form and read the views. Upgrade, move on, and read them again.
Expected: the same rows and types, and a table that can be written and altered. A view that a member
only renamed, before the horizon, still reads as its superuser.

"""

from rig import Cluster, run
from stored import Stored

VIEWS = [
    "SELECT nullif(r, 0) AS r, nullif(DATE '2026-03-03', TIMESTAMP '2026-03-04') AS d FROM t",
    "SELECT n / 2 AS n, count(*) FROM t GROUP BY (n)",
    "(SELECT n FROM t LIMIT 1) ORDER BY 1 DESC",
    "WITH RECURSIVE a AS (SELECT n FROM t), t AS (SELECT 7) SELECT * FROM a",
    "SELECT substring(s FROM '2' FOR '2') AS s, 'today'::date > '2020-01-01' AS late FROM t",
    "SELECT * FROM v0",
]


def answers(c: Cluster) -> list[object]:
    with c.connect(user="m", password="pw") as member:
        return [
            member.execute(f"SELECT * FROM w{n}".encode()).fetchall() for n in range(len(VIEWS))
        ]


def make(c: Cluster) -> object:
    with c.connect() as db:
        db.execute(
            """CREATE TABLE t (n int, r real, s text CHECK (substring(s FROM '1' FOR '1') = 'a'),
               at timestamptz DEFAULT 'now' CHECK (at < 'tomorrow'::date + 9));
               INSERT INTO t VALUES (2, 19.99, 'abc'), (3, 0, 'abd');
               CREATE ROLE dba SUPERUSER; CREATE ROLE m LOGIN PASSWORD 'pw'; GRANT dba TO m"""
        )
        for n, view in enumerate(VIEWS):
            db.execute(f"CREATE VIEW v{n} AS {view}; ALTER VIEW v{n} OWNER TO dba".encode())
        with c.connect(user="m", password="pw") as member:
            for n in range(len(VIEWS)):
                member.execute(f"ALTER VIEW v{n} RENAME TO w{n}".encode())
        [(last,)] = db.execute("UPDATE t SET n = n WHERE n = 2 RETURNING _position")
        db.execute(f"CALL daybook.advance_horizon({last})".encode())
    before = answers(c)
    return before


def check() -> list[str]:
    with Stored("0.3.0", make) as c:
        before = c.made
        with c.connect() as db:
            db.execute("ALTER TABLE t ADD spare int; ALTER TABLE t DROP spare")
            after = answers(c)
            db.execute("INSERT INTO t (s) VALUES ('a')")
        return [] if after == before else [f"{before} became {after}"]


run(check)

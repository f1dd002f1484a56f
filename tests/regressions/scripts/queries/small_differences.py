"""Statements that are accepted, and then give another value or have another effect than in PostgreSQL 15.

Steps: each case runs its statements in turn, and the last one's rows are compared as text.

Expected: PostgreSQL's rows, which each case carries, or a refusal at any step. REFUSED means that PostgreSQL refuses.
Got: the rows that are printed.
"""

import psycopg
from rig import Cluster, run

REFUSED = None
DOSE = "CREATE TABLE t (r real); INSERT INTO t VALUES (19.99)"
FIVE = "SELECT g FROM generate_series(1, 5) g"

CASES: list[tuple[list[str], list[str] | None]] = [
    # NULLIF widens its first argument.
    ([DOSE, "SELECT nullif(r, 0) FROM t"], ["19.99"]),
    (["SELECT nullif(DATE '2026-03-03', TIMESTAMP '2026-03-04')"], ["2026-03-03"]),
    # The constants of an IN list share a type, even beside an item that reads a column.
    ([DOSE, "SELECT r IN (19.99, 20, r + 1) FROM t"], ["t"]),
    # The text 'now' is read once, when the definition is made.
    (
        [
            "CREATE TABLE t (id int, at timestamptz DEFAULT 'now')",
            "INSERT INTO t VALUES (1)",
            "INSERT INTO t VALUES (2)",
            "SELECT count(DISTINCT at) FROM t",
        ],
        ["1"],
    ),
    (["CREATE VIEW v AS SELECT 'now'::timestamptz AS at", "SELECT at = now() FROM v"], ["f"]),
    # In GROUP BY, the input's column wins over an output of the same name, in brackets too.
    (["SELECT g / 2 AS g, count(*) FROM generate_series(2, 3) g GROUP BY (g)"], ["1|1", "1|1"]),
    # Clauses after brackets join those inside.
    ([f"({FIVE} LIMIT 3) ORDER BY 1 DESC"], ["5", "4", "3"]),
    ([f"({FIVE} ORDER BY 1 LIMIT 2) OFFSET 1"], ["2", "3"]),
    # One ALTER TABLE drops before it adds.
    (
        [
            "CREATE TABLE t (a int)",
            "ALTER TABLE t ADD CONSTRAINT k CHECK (a > 0), DROP CONSTRAINT IF EXISTS k",
            "INSERT INTO t VALUES (-1) RETURNING a",
        ],
        REFUSED,
    ),
    # RESTART IDENTITY leaves alone a sequence that the column does not own.
    (
        [
            "CREATE SEQUENCE s; CREATE TABLE t (id int DEFAULT nextval('s'), a int); INSERT INTO t (a) VALUES (1), (2)",
            "TRUNCATE t RESTART IDENTITY",
            "INSERT INTO t (a) VALUES (3) RETURNING id > 2",
        ],
        ["t"],
    ),
    # A sequence has bounds.
    (
        [
            "CREATE TABLE t (id serial)",
            "SELECT setval('t_id_seq', -10)",
            "INSERT INTO t DEFAULT VALUES RETURNING id",
        ],
        REFUSED,
    ),
    (["CREATE TABLE t (id serial)", "SELECT setval('t_id_seq', 3000000000)"], REFUSED),
    # In DO UPDATE, a bare column could be the old row's or the new one's.
    (
        [
            "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)",
            "INSERT INTO t VALUES (1, 50) ON CONFLICT (id) DO UPDATE SET n = n + 1 RETURNING n",
        ],
        REFUSED,
    ),
    # A recursive query's own name never means a table.
    (
        [
            "CREATE TABLE t (n int); INSERT INTO t VALUES (1)",
            "WITH RECURSIVE t (n) AS ((SELECT 5 UNION ALL SELECT n + 1 FROM t WHERE n < 7)) SELECT * FROM t",
        ],
        ["5", "6", "7"],
    ),
    (
        [
            "CREATE TABLE t (n int)",
            "WITH RECURSIVE a AS (SELECT * FROM t), t AS (SELECT 7) SELECT * FROM a",
        ],
        ["7"],
    ),
    # NOT binds more loosely than IS.
    (["SELECT NOT EXISTS (SELECT 1) IS NULL"], ["t"]),
    # A count of zero gives the current row again.
    ([f"BEGIN; DECLARE c CURSOR FOR {FIVE}; FETCH 2 FROM c", "FETCH FORWARD 0 FROM c"], ["2"]),
    # With three texts, this is a pattern and its escape.
    (["SELECT substring('abcdef' FROM '2' FOR '2') IS NULL"], ["t"]),
]


def outcome(db: psycopg.Connection, statements: list[str]) -> list[str] | None:
    for statement in statements:
        result = db.pgconn.exec_(statement.encode())
        if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
            return REFUSED
    cells = [
        [result.get_value(row, column) for column in range(result.nfields)]
        for row in range(result.ntuples)
    ]
    return ["|".join((cell or b"").decode() for cell in row) for row in cells]


def differences(db: psycopg.Connection) -> list[str]:
    wrong = []
    for statements, expected in CASES:
        if (got := outcome(db, statements)) not in (REFUSED, expected):
            wrong.append(f"{'; '.join(statements)}: expected {expected or 'a refusal'}, got {got}")
        for cleanup in [
            "ROLLBACK",
            "DROP VIEW IF EXISTS v",
            "DROP TABLE IF EXISTS t",
            "DROP SEQUENCE IF EXISTS s",
        ]:
            db.pgconn.exec_(cleanup.encode())

    # A carriage return inside a line does not end it.
    db.execute("CREATE TABLE t (note text)")
    try:
        with db.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("first\ntake one\rtwice a day\n")
    except psycopg.DataError:
        return wrong
    return [
        *wrong,
        f"COPY of two lines: expected a refusal, got {db.execute('SELECT * FROM t').fetchall()}",
    ]


def check() -> list[str]:
    with Cluster() as c:
        return differences(c.connect())


run(check)

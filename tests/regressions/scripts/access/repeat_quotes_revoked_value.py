"""A repeat is given a stored error or row with a value that its role may no longer read.

The request's entry does not say what each of these statements read, or by which privileges.
CONTROL=1 revokes nothing, and then each repeat must get its first answer.
"""

import os
from typing import Any

import psycopg
from rig import Cluster, run

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = """CREATE TABLE rx{n} (drug text); INSERT INTO rx{n} VALUES ('warfarin');
    CREATE TABLE notes{n} (note text); GRANT ALL ON notes{n} TO ann"""
GRANT = "admin: GRANT SELECT ON rx{n} TO ann"
REVOKE = "admin: REVOKE SELECT ON rx{n} FROM ann"
SWAP = "admin: ALTER TABLE rx{n} RENAME TO old{n}; CREATE TABLE rx{n} (drug text)"
REVOKE_OLD = "admin: REVOKE SELECT ON old{n} FROM ann"
GO_ON = "ROLLBACK TO s; INSERT INTO notes{n} VALUES ('seen'); COMMIT"
CAST = "SELECT drug::int FROM rx{n} AS OF POSITION {at}"
FEED = "daybook.changes({at} - 1, 'rx{n}')"
COPY = "INSERT INTO notes{n} SELECT drug FROM rx{n} AS OF POSITION {at} RETURNING note"
ERRORS = [
    CAST,
    "SELECT drug::regclass FROM rx{n} AS OF POSITION {at}",
    "SELECT drug::int FROM history('rx{n}') AS OF POSITION {at}",
    f"SELECT (new->>'drug')::int FROM {FEED} AS OF POSITION {{at}}",
]
STORIES = [
    *([GRANT, "SAVEPOINT s", error, REVOKE, GO_ON] for error in ERRORS),
    [GRANT, SWAP, GRANT, "SAVEPOINT s", CAST, GO_ON, REVOKE_OLD],
    [GRANT, SWAP, GRANT, COPY, "COMMIT", REVOKE_OLD],
    ["SELECT 1", GRANT, f"SELECT * FROM {FEED}", "SAVEPOINT s", "SELECT 1 / 0", "ROLLBACK", REVOKE],
    ["SELECT 1", GRANT, f"SELECT * FROM {FEED}", "SELECT 1 / 0", "ROLLBACK", REVOKE],
]


def answer(connection: psycopg.Connection[Any], sql: str) -> str:
    try:
        cursor = connection.execute(sql)
        return str(cursor.fetchall()) if cursor.description else ""
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}"


def one_try(c: Cluster, request: int, story: list[str]) -> list[str]:
    answers = []
    with c.connect() as admin, c.connect(user="ann", password="pw") as ann:
        ann.execute(f"BEGIN; SET LOCAL daybook.request_id = 'fill-{request}'")
        for sql in story:
            if not sql.startswith("admin: "):
                answers.append(answer(ann, sql))
            elif not (IS_CONTROL and "REVOKE" in sql):
                admin.execute(sql.removeprefix("admin: "))
        ann.execute("ROLLBACK")
    return answers


def check() -> list[str]:
    found = []
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE TABLE never_granted (id int)")
        for n, template in enumerate(STORIES):
            admin.execute(SCHEMA.format(n=n))
            at = admin.info.parameter_status("daybook.position")
            story = [sql.format(n=n, at=at) for sql in template]
            first = one_try(c, n, story)
            assert "warfarin" in str(first), (story, first)
            repeat = one_try(c, n, [sql for sql in story if not sql.startswith("admin: ")])
            if not IS_CONTROL and "warfarin" in str(repeat):
                found.append(f"the repeat of story {n} was shown {repeat}")
            if IS_CONTROL and repeat != first:
                found.append(f"story {n} was told {first}, and its repeat {repeat}")
    return found


run(check)

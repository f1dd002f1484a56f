"""A column's sequence and an index are relations to `ALTER` and `DROP`, as they are in PostgreSQL."""

import pytest
from pair import Pair, Refusal, ask

NAMES = """SELECT relname::text, relkind::text FROM pg_class
           WHERE relnamespace = 'public'::regnamespace"""


@pytest.mark.parametrize("clause", ["", "IF EXISTS"])
@pytest.mark.parametrize("name", ["t_id_seq", "t_n_seq", "t_pkey", "by_n", "missing"])
@pytest.mark.parametrize(
    "statement",
    [
        'ALTER TABLE {} RENAME TO "New"',
        "ALTER TABLE {} RENAME TO t",
        "ALTER TABLE {} ADD COLUMN x INT",
        "ALTER VIEW {} RENAME TO new",
        "ALTER SEQUENCE {} RESTART",
    ],
)
def test_alter(pair: Pair, statement: str, name: str, clause: str) -> None:
    pair.compare("CREATE TABLE t (id SERIAL PRIMARY KEY, n INT GENERATED ALWAYS AS IDENTITY)")
    pair.compare("CREATE INDEX by_n ON t (n)")
    sql = statement.format(f"{clause} {name}")
    ours, theirs = (ask(db, sql) for db in (pair.daybook, pair.postgres))
    states = [it.state if isinstance(it, Refusal) else None for it in (ours, theirs)]
    assert states[0] == states[1], (ours, theirs)
    pair.compare(NAMES)
    pair.compare("INSERT INTO t DEFAULT VALUES RETURNING id, n")


@pytest.mark.parametrize("clause", ["", "IF EXISTS"])
@pytest.mark.parametrize(
    "statement",
    [
        "DROP TABLE {}",
        "DROP VIEW {}",
        "DROP SEQUENCE {}",
        "DROP INDEX {}",
        "ALTER VIEW {} RENAME TO new",
    ],
)
def test_each_kind_of_name(pair: Pair, statement: str, clause: str) -> None:
    pair.compare("CREATE TABLE t (id SERIAL PRIMARY KEY, n INT GENERATED ALWAYS AS IDENTITY)")
    pair.compare("CREATE INDEX by_n ON t (n)")
    pair.compare("CREATE VIEW v AS SELECT 1 AS a")
    pair.compare("CREATE SEQUENCE s")
    pair.compare("CREATE TYPE mood AS ENUM ('calm')")
    for name in "t_id_seq", "t_n_seq", "t_pkey", "by_n", "v", "s", "mood", "public.mood", "no", "t":
        sql = statement.format(f"{clause} {name}")
        ours, theirs = (ask(db, sql) for db in (pair.daybook, pair.postgres))
        states = [it.state if isinstance(it, Refusal) else None for it in (ours, theirs)]
        assert states[0] == states[1], (sql, ours, theirs)
    pair.compare(NAMES)

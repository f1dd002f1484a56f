"""CREATE TABLE AS reads like any query, so it can copy the past, and readers() lists it."""

import psycopg
import pytest
import servers
from dumps import ask, connected, pg_dump, position, psql, restored
from psycopg.conninfo import make_conninfo

SCHEMA = """CREATE TABLE rx (id TEXT PRIMARY KEY, dose INT); INSERT INTO rx VALUES ('a', 1);
    CREATE TABLE other (id INT PRIMARY KEY); INSERT INTO other VALUES (1)"""


def test_it_copies_the_past_and_is_a_read(url: str) -> None:
    psql(url, SCHEMA)
    then = position(url)
    psql(url, "UPDATE rx SET dose = 2; ALTER TABLE rx RENAME dose TO mg")
    psql(url, f"CREATE TABLE a AS SELECT * FROM rx AS OF POSITION {then}")
    psql(url, "CREATE TABLE b AS SELECT mg FROM history('rx')")
    psql(url, "CREATE TABLE c AS SELECT mg FROM rx WHERE id = 'a'")
    readers = "SELECT count(*) FROM daybook.readers({}) WHERE statement LIKE 'CREATE%'"
    assert [ask(url, readers.format(it)) for it in ["'rx', 'a'", "'other', '1'"]] == [
        [(3,)],
        [(0,)],
    ]
    with servers.postgres() as postgres:
        copy = restored(postgres, pg_dump(url))
        assert ask(copy, "SELECT dose, mg FROM a, b ORDER BY 2") == [(1, 1), (1, 2)]


@pytest.mark.parametrize("source", ["daybook.changes(0)", "daybook.changes(0, 'rx')", "v"])
def test_readers_lists_one_that_does_not_name_the_table(url: str, source: str) -> None:
    psql(
        url,
        f"{SCHEMA}; CREATE VIEW v AS SELECT * FROM rx; CREATE TABLE a AS SELECT * FROM {source}",
    )
    assert "CREATE TABLE a" in str(ask(url, "SELECT statement FROM daybook.readers('rx', 'a')"))


def test_a_repeated_request_copies_once(url: str) -> None:
    psql(url, SCHEMA)
    for _ in range(2):
        with connected(url) as db, db.transaction():
            db.execute("SET LOCAL daybook.request_id = 'once'")
            assert (
                db.execute("CREATE TABLE a AS SELECT dose FROM rx WHERE id = %s", ["a"]).rowcount
                == 1
            )
        psql(url, "DELETE FROM rx")
    assert ask(url, "SELECT * FROM a") == [(1,)]


@pytest.mark.parametrize("source", ["rx", "history('rx')", "daybook.log", "daybook.reads"])
def test_it_reads_only_what_its_role_may(url: str, source: str) -> None:
    psql(url, SCHEMA)
    psql(
        url,
        "CREATE ROLE clerk LOGIN PASSWORD 'a long password'; GRANT CREATE ON SCHEMA public TO clerk",
    )
    clerk = make_conninfo(url, user="clerk", password="a long password")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        ask(clerk, f"CREATE TABLE own AS SELECT count(*) FROM {source}")

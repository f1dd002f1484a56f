"""Stored formulas beside the rest: dumps, the past, receipts, readers(), policies and bulk work."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import psycopg
import pytest
import servers
import sqlalchemy
from dumps import (
    ask,
    assert_same_facts,
    connected,
    daybook,
    daybook_import,
    new_database,
    pg_dump,
    position,
    psql,
    restored,
)
from psycopg.conninfo import make_conninfo

SCHEMA = """
SET TimeZone = 'Europe/Paris';
CREATE TABLE rx (id INT PRIMARY KEY, shop INT, code VARCHAR(20), state VARCHAR(8), fills INT,
  dose TEXT, seen TIMESTAMPTZ, twice INT GENERATED ALWAYS AS (fills * 2) STORED,
  is_late BOOL GENERATED ALWAYS AS (seen > '2024-05-31 23:00') STORED,
  used INT GENERATED ALWAYS AS (CASE WHEN fills < 0 THEN dose::int END) STORED);
INSERT INTO rx SELECT g, g % 2, 'Rx' || g, (ARRAY['open', 'held', 'done'])[g % 3 + 1], 0, g,
  '2024-06-01' FROM generate_series(1, 6000) g;
CREATE UNIQUE INDEX by_code ON rx (lower(code)) WHERE state IN ('open', 'held');
CREATE INDEX refilled ON rx (shop, (fills + id) DESC) INCLUDE (dose) WHERE fills > 0;
CREATE INDEX recent ON rx ((dose::int)) WHERE seen > '2024-06-01 01:00';
"""
BY_CODE = "SELECT id, fills FROM rx WHERE lower(code) = 'rx3' AND state = 'open'"


@pytest.fixture
def postgres() -> Iterator[str]:
    with servers.postgres() as postgres:
        yield postgres


@pytest.mark.parametrize("is_imported", [False, True])
def test_a_dump_restores(url: str, postgres: str, is_imported: bool) -> None:
    twin = new_database(postgres)
    psql(twin, SCHEMA)
    if is_imported:
        assert daybook_import(url, pg_dump(twin)).startswith("loaded")
    else:
        psql(url, SCHEMA)
    assert "by_code" in str(ask(url, f"EXPLAIN {BY_CODE}"))
    # PostgreSQL itself spells an IN otherwise once it has been through a dump.
    expected = restored(postgres, pg_dump(twin)) if is_imported else twin
    assert_same_facts(restored(postgres, pg_dump(url)), expected)


def test_copy_leaves_generated_columns_out(url: str) -> None:
    def copied() -> bytes:
        with db.cursor().copy("COPY t TO STDOUT") as copy:
            return b"".join(copy)

    with connected(url) as db:
        db.execute("CREATE TABLE t (a INT, twice INT GENERATED ALWAYS AS (a * 2) STORED, b INT)")
        with db.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write(b"4\t5\n")
        assert db.execute("SELECT * FROM t").fetchall() == [(4, 8, 5)]
        with pytest.raises(psycopg.errors.InvalidColumnReference):
            db.execute("COPY t (a, twice) FROM STDIN")
        then = position(url)
        with db.transaction():
            db.execute("ALTER TABLE t DROP b")
            assert copied() == b"4\n"
        db.execute(f"SET daybook.as_of_position = {then}".encode())
        assert copied() == b"4\t5\n"


def test_readers_lists_an_update_that_moves_a_generated_key(url: str) -> None:
    psql(url, "CREATE TABLE t (n INT, id INT GENERATED ALWAYS AS (n * 2) STORED PRIMARY KEY)")
    psql(url, "INSERT INTO t VALUES (1); UPDATE t SET n = 5 WHERE id = 2 RETURNING *")
    assert "UPDATE" in str(ask(url, "SELECT statement FROM daybook.readers('t', '10')"))


def test_sqlalchemy_reflects_them(url: str) -> None:
    psql(url, SCHEMA)
    engine = sqlalchemy.create_engine("postgresql+psycopg://", creator=lambda: connected(url))
    found = {index["name"]: index for index in sqlalchemy.inspect(engine).get_indexes("rx")}
    assert found["by_code"]["expressions"] == ["lower(code)"]
    assert found["refilled"]["column_names"] == ["shop", None]
    assert found["refilled"]["dialect_options"]["postgresql_where"] == "(fills > 0)"
    engine.dispose()


def test_the_past_its_receipts_and_its_readers(tmp_path: Path) -> None:
    keys, receipt = tmp_path / "keys", tmp_path / "receipt"
    with servers.daybook(tmp_path / "db", projections=3) as url:
        psql(url, SCHEMA)
        then = position(url)
        psql(url, "UPDATE rx SET code = 'other', fills = 1 WHERE id = 3")
        versions = BY_CODE.replace("FROM rx", "FROM history('rx')")
        assert ask(url, BY_CODE) == [] and ask(url, versions) == [(3, 0)]
        assert ask(url, "SELECT twice FROM history('rx') WHERE id = 3") == [(0,), (2,)]
        psql(url, "ALTER TABLE rx RENAME code TO label; ALTER TABLE rx DROP state")
        past = BY_CODE.replace("FROM rx", f"FROM rx AS OF POSITION {then}")
        assert ask(url, past) == [(3, 0)]
        assert "by_code" in str(ask(url, f"EXPLAIN {past}"))
        assert "AS OF POSITION" in str(ask(url, "SELECT * FROM daybook.readers('rx', '3')"))
        keys.write_text(daybook("receipt", "keys", "--config", tmp_path / "db"))
        daybook("receipt", "--url", url, "--position", str(then), "--out", receipt, BY_CODE)
    daybook("receipt", "verify", receipt, "--keys", keys, "--log", tmp_path / "db/log1")


@pytest.mark.parametrize(
    "limit",
    [
        "GRANT SELECT (id, fills, code, state), UPDATE ON rx TO clerk",
        """GRANT ALL ON rx TO clerk; ALTER TABLE rx ENABLE ROW LEVEL SECURITY;
           CREATE POLICY own ON rx USING (shop = 0)""",
    ],
)
def test_errors_show_nothing_that_is_hidden(url: str, limit: str) -> None:
    psql(url, f"{SCHEMA} CREATE ROLE clerk LOGIN PASSWORD 'a long password'; {limit}")
    psql(url, "UPDATE rx SET dose = 'secret' WHERE id = 4")
    clerk = make_conninfo(url, user="clerk", password="a long password")
    assert ask(clerk, BY_CODE) == ([] if "POLICY" in limit else [(3, 0)])
    for change, value in [
        ("seen = '2025-01-01'", "secret"),
        ("fills = -1", "secret"),
        ("code = 'RX3'", "rx3"),
    ]:
        for reader in (url, clerk):
            with pytest.raises((psycopg.DataError, psycopg.IntegrityError)) as error:
                ask(reader, f"UPDATE rx SET {change} WHERE id = 4")
            assert (value in str(error.value)) == (reader == url)


def test_bulk_work_and_a_build_beside_increments(tmp_path: Path) -> None:
    with servers.daybook(tmp_path / "db", 3, 2) as url, ThreadPoolExecutor(5) as pool:
        psql(url, SCHEMA)
        work = pool.submit(
            psql,
            url,
            """UPDATE rx SET fills = fills + 1;
               CREATE INDEX CONCURRENTLY odd ON rx ((-id)) WHERE fills % 2 = 1;
               UPDATE rx SET fills = fills + 1 WHERE state = 'open' AND lower(code) LIKE 'rx30_';
               CALL daybook.in_parts('more', $$UPDATE rx SET fills = fills + 1$$);
               CREATE TABLE fresh (id INT PRIMARY KEY); INSERT INTO fresh VALUES (2), (3);
               CALL daybook.in_parts('fresh', $$INSERT INTO rx SELECT -id, 0, 'RX' || id, 'open', 0
                 FROM fresh ON CONFLICT (lower(code)) WHERE state = 'open' DO NOTHING$$)""",
        )

        def increment(seed: int) -> int:
            random, count = Random(seed), 0
            with connected(url) as db:
                while count < 100 or not work.done():
                    row = [random.randrange(300, 310)]
                    count += db.execute(
                        "UPDATE rx SET fills = fills + 1 WHERE id = %s", row
                    ).rowcount
            return count

        added = sum(pool.map(increment, range(4)))
        work.result()
        assert ask(url, "SELECT count(*), sum(fills) FROM rx") == [(6001, 12004 + added)]
        assert ask(url, "SELECT * FROM history('rx') WHERE twice <> fills * 2") == []
        # The ranges go in slices, since the planner sometimes prefers a scan to a whole one.
        refilled = "shop = 0 AND fills > 0 AND fills + id BETWEEN {} AND {}"
        for index, where in [
            *(("refilled", refilled.format(n, n + 4)) for n in range(300, 451, 5)),
            *(("odd", f"fills % 2 = 1 AND -id = {n}") for n in range(-320, -289)),
        ]:
            query = f"SELECT id, fills FROM rx WHERE {where}"
            assert index in str(ask(url, f"EXPLAIN {query}"))
            assert ask(url, query) == ask(url, query.replace(where, f"coalesce({where}, false)"))

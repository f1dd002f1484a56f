"""Generated definitions, whose author, writer and reader are in different time zones.

Each must do what its expression does in a plain query of its author's. So must the definition
that is shown for it, when someone in yet another zone saves that in Daybook or in PostgreSQL.
"""

import os
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass

import psycopg
import pytest
from pair import Db, Pair, Refusal, Result, ask
from psycopg.rows import TupleRow
from zone_generator import COLUMNS, QUERIES, UNNAMEABLE_QUERIES, ZONES, Generator

SEEDS = range(*map(int, os.environ.get("DAYBOOK_SEEDS", "0:12").split(":")))
DEFINITIONS = 12
ROWS = 16


@dataclass
class World:
    generator: Generator
    author: Db
    writer: Db
    reader: Db
    editor: Db
    """Saves what is shown."""
    postgres: Db
    zone: str
    """The author's."""
    url: str
    rows: list[str]


def run(db: Db, sql: str) -> None:
    result = ask(db, sql)
    assert isinstance(result, Result), f"{sql}\n  {result}"


def rows_of(db: Db, sql: str) -> list[TupleRow]:
    """An instant compares equal whichever zone it was written out in."""
    with db.cursor(binary=True) as cursor:
        cursor.execute(sql.encode())
        result = cursor.pgresult
        assert result is not None
        places = range(result.nfields)
        rows = (tuple(result.get_value(row, at) for at in places) for row in range(result.ntuples))
        return sorted(rows, key=repr)


def one(db: Db, sql: str) -> str | None:
    [(value,)] = db.execute(sql.encode()).fetchall()
    assert value is None or isinstance(value, str)
    return value


@pytest.fixture(params=SEEDS)
def world(request: pytest.FixtureRequest, urls: tuple[str, str], pair: Pair) -> Iterator[World]:
    generator = Generator(request.param)
    first = ZONES[request.param % len(ZONES)]
    zones = [first, *generator.random.sample([it for it in ZONES if it != first], 3)]
    with ExitStack() as stack:
        sessions = [stack.enter_context(psycopg.connect(urls[0], autocommit=True)) for _ in zones]
        for db, zone in zip(sessions, zones, strict=True):
            run(db, f"SET TimeZone = '{zone}'")
        rows = [generator.row(number) for number in range(ROWS)]
        pair.compare(f"CREATE TABLE visit ({COLUMNS})")
        pair.compare(f"INSERT INTO visit VALUES {', '.join(rows)}")
        author, writer, reader, editor = sessions
        yield World(generator, author, writer, reader, editor, pair.postgres, first, urls[0], rows)


def conditions(world: World) -> Iterator[tuple[str, bool]]:
    """Each with whether PostgreSQL has a way to name its zone."""
    for number in range(DEFINITIONS):
        is_nameable = number % 4 != 3
        yield world.generator.fill("{test}" if is_nameable else "{unnameable}"), is_nameable


def accepted(db: Db, table: str, rows: list[str]) -> list[TupleRow]:
    for row in rows:
        result = ask(db, f"INSERT INTO {table} VALUES {row}")
        assert isinstance(result, Result) or result.state == "23514", result
    return rows_of(db, f"DELETE FROM {table} RETURNING id")


def assert_same_in_postgres(world: World, written: str, shown: str) -> None:
    """Both are queries. There, too, only the first needs its author's zone."""
    run(world.postgres, f"SET TimeZone = '{world.zone}'")
    expected = rows_of(world.postgres, written)
    run(world.postgres, "SET TimeZone = 'Pacific/Chatham'")
    assert rows_of(world.postgres, shown) == expected, f"{written}\n  {shown}"


def test_a_view_works_in_its_authors_zone(world: World) -> None:
    for number, form in enumerate(QUERIES * 2 + UNNAMEABLE_QUERIES):
        query = world.generator.fill(form)
        expected = rows_of(world.author, query)
        run(world.author, f"CREATE VIEW v{number} AS {query}")
        assert rows_of(world.reader, f"SELECT * FROM v{number}") == expected, query
        shown = one(world.reader, f"SELECT pg_get_viewdef('v{number}')")
        assert shown is not None, query
        for name in (f"v{number}", f"copy{number}"):
            run(world.editor, f"CREATE OR REPLACE VIEW {name} AS {shown}")
            assert rows_of(world.writer, f"SELECT * FROM {name}") == expected, f"{query}\n {shown}"
            assert one(world.writer, f"SELECT pg_get_viewdef('{name}')") == shown
        if form in QUERIES:
            assert_same_in_postgres(world, query, shown)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT (new ->> 'seen')::date, count(*) FROM daybook.changes(0, 'visit') GROUP BY 1",
        "SELECT c.* FROM (VALUES (0)) v (n), daybook.changes(n, 'visit') c",
        "SELECT new FROM daybook.schema_changes('visit') WHERE op = 'add column'",
    ],
)
def test_a_view_of_a_system_function_works_in_its_authors_zone(world: World, query: str) -> None:
    start = one(world.author, "SELECT (min(_position) - 1)::text FROM visit")
    query = query.replace("(0", f"({start}")
    run(world.author, "ALTER TABLE visit ADD due_at timestamptz DEFAULT '2024-03-10 12:00+00'")
    expected = rows_of(world.author, query)
    assert expected
    run(world.author, f"CREATE VIEW v AS {query}")
    shown = one(world.reader, "SELECT pg_get_viewdef('v')")
    run(world.editor, f"CREATE VIEW copy AS {shown}")
    assert (
        rows_of(world.reader, "SELECT * FROM v")
        == rows_of(world.writer, "SELECT * FROM copy")
        == expected
    )


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, wall::DATE AS day FROM visit WHERE seen < now() - INTERVAL '2 hours'",
        "SELECT max(seen) AS last FROM visit WHERE seen >= '2024-03-10 12:00-05'",
        "SELECT (seen AT TIME ZONE 'UTC')::TEXT AS at, EXTRACT(EPOCH FROM done) AS n FROM visit",
        "SELECT op FROM daybook.changes(0, 'visit')",
    ],
)
def test_a_view_that_reads_no_zone_is_shown_as_written(pair: Pair, query: str) -> None:
    run(pair.daybook, f"SET TimeZone = 'Asia/Tokyo'; CREATE TABLE visit ({COLUMNS})")
    run(pair.daybook, f"CREATE VIEW v AS {query}")
    assert one(pair.daybook, "SELECT pg_get_viewdef('v')") == f" {query};"


def test_a_check_works_in_its_authors_zone(world: World) -> None:
    for number, (test, is_nameable) in enumerate(conditions(world)):
        table = f"t{number}"
        expected = rows_of(world.author, f"SELECT id FROM visit WHERE {test} IS NOT FALSE")
        run(world.author, f"CREATE TABLE {table} ({COLUMNS}, CONSTRAINT c CHECK ({test}))")
        assert accepted(world.writer, table, world.rows) == expected, test
        found = f"FROM pg_constraint WHERE conrelid = '{table}'::regclass AND conname = 'c'"
        shown = one(world.reader, f"SELECT pg_get_constraintdef(oid) {found}")
        bare = one(world.reader, f"SELECT pg_get_expr(conbin, conrelid) {found}")
        assert bare is not None and shown in (f"CHECK ({bare})", f"CHECK (({bare}))"), test
        run(world.editor, f"ALTER TABLE {table} DROP CONSTRAINT c, ADD {shown}")
        assert accepted(world.writer, table, world.rows) == expected, f"{test}\n  {shown}"
        again = f"FROM pg_constraint WHERE conrelid = '{table}'::regclass AND contype = 'c'"
        assert one(world.writer, f"SELECT pg_get_constraintdef(oid) {again}") == shown
        written, kept = (f"SELECT id, {it} FROM visit" for it in (test, bare))
        if is_nameable:
            assert "daybook_time_zone" not in bare
            assert_same_in_postgres(world, written, kept)
        else:
            run(world.postgres, f"SET TimeZone = '{world.zone}'")
            assert rows_of(world.postgres, kept) == rows_of(world.postgres, written), bare


def test_a_domains_check_works_in_its_authors_zone(world: World) -> None:
    others = {"seen": "VALUE", "done": "VALUE", "wall": "VALUE::timestamp"}
    others |= {"due": "DATE '2024-03-10'", "span": "INTERVAL '1 day'"}
    for test, _ in conditions(world):
        for column, instead in others.items():
            test = test.replace(column, instead)
        kept = f"SELECT id FROM (SELECT id, seen AS value FROM visit) v WHERE {test} IS NOT FALSE"
        expected, definition = rows_of(world.author, kept), f"CHECK ({test})"
        for saver in (world.author, world.editor):
            run(saver, f"CREATE DOMAIN moment AS timestamptz {definition}")
            run(saver, f"CREATE TABLE t ({COLUMNS.replace('timestamptz', 'moment', 1)})")
            got = accepted(world.writer, "t", world.rows)
            found = "FROM pg_constraint WHERE contypid = 'moment'::regtype"
            shown = one(world.reader, f"SELECT pg_get_constraintdef(oid) {found}")
            run(saver, "DROP TABLE t; DROP DOMAIN moment")
            assert got == expected, f"{test}\n  {definition}"
            assert shown is not None, test
            definition = shown


def test_a_policy_works_in_its_authors_zone(world: World) -> None:
    if not rows_of(world.author, "SELECT 1 FROM pg_roles WHERE rolname = 'visitor'"):
        run(world.author, "CREATE ROLE visitor")
    run(
        world.author, "CREATE TABLE open_day (day date); INSERT INTO open_day VALUES ('2024-03-10')"
    )
    run(world.author, "GRANT SELECT ON visit, open_day TO visitor")
    run(world.author, "ALTER TABLE visit ENABLE ROW LEVEL SECURITY")
    run(world.reader, "SET ROLE visitor")
    lookup = "EXISTS (SELECT FROM open_day WHERE day = seen::date)"
    for test, _ in [*conditions(world), (lookup, True)]:
        expected = rows_of(world.author, f"SELECT id FROM visit WHERE {test}")
        run(world.author, f"CREATE POLICY p ON visit USING ({test})")
        assert rows_of(world.reader, "SELECT id FROM visit") == expected, test
        shown = one(world.writer, "SELECT qual FROM pg_policies WHERE tablename = 'visit'")
        assert shown is not None, test
        run(world.editor, f"ALTER POLICY p ON visit USING ({shown})")
        assert rows_of(world.reader, "SELECT id FROM visit") == expected, f"{test}\n  {shown}"
        run(world.author, "DROP POLICY p ON visit")


@pytest.mark.parametrize(
    "form",
    ["{}", "{}::timestamptz + INTERVAL '1 month'", "date_trunc('day', CAST({} AS timestamptz))"],
)
def test_a_default_follows_its_writer_apart_from_its_constants(world: World, form: str) -> None:
    constant = f"'{world.generator.time()}'"
    instant = one(world.author, f"SELECT {constant}::timestamptz::text")
    expected = rows_of(world.writer, f"SELECT ({form.format(repr(instant))})::timestamptz")
    default: str | None = form.format(constant)
    for saver in (world.author, world.editor):
        run(saver, f"CREATE TABLE t (at timestamptz DEFAULT {default})")
        assert rows_of(world.writer, "INSERT INTO t DEFAULT VALUES RETURNING at") == expected
        found = "FROM information_schema.columns WHERE table_name = 't'"
        default = one(world.reader, f"SELECT column_default {found}")
        run(saver, "DROP TABLE t")


def test_an_index_keeps_its_constants(world: World) -> None:
    """Of the rows that a unique index covers, only one is accepted."""
    test = f"seen >= '{world.generator.time()}'"
    run(world.author, f"CREATE TABLE t ({COLUMNS})")
    run(world.author, f"CREATE UNIQUE INDEX late ON t (({test})) WHERE {test}")
    shown = one(world.reader, "SELECT pg_get_indexdef('late'::regclass)")
    run(world.editor, f"DROP INDEX late; {shown}")
    edge = one(world.author, f"SELECT {test.removeprefix('seen >= ')}::timestamptz::text")
    insert = f"INSERT INTO t (id, seen) VALUES ({{}}, TIMESTAMPTZ '{edge}' - INTERVAL '{{}} s')"
    results = [ask(world.writer, insert.format(*it)) for it in enumerate([0, 1, 1, 0])]
    assert [isinstance(it, Refusal) for it in results] == [False, False, False, True], shown


def pg_dump(url: str, zone: str, *options: str) -> subprocess.CompletedProcess[str]:
    command, env = ["pg_dump", "--no-owner", *options, url], os.environ | {"PGTZ": zone}
    return subprocess.run(command, env=env, capture_output=True, text=True, check=False)


def restore(url: str, dump: str) -> None:
    script = dump.replace("SET transaction_timeout = 0;\n", "")
    command = ["psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-o", os.devnull, url]
    env = os.environ | {"PGTZ": "Pacific/Chatham"}
    subprocess.run(command, input=script, env=env, text=True, check=True)


def test_a_dump_means_the_same_in_any_zone(world: World, urls: tuple[str, str]) -> None:
    queries = [world.generator.fill(form) for form in QUERIES + UNNAMEABLE_QUERIES]
    for number, query in enumerate(queries):
        run(world.author, f"CREATE VIEW v{number} AS {query}")
    test = world.generator.fill("{test}")
    run(world.author, f"CREATE TABLE t ({COLUMNS}, CHECK ({test}))")
    expected = [rows_of(world.author, query) for query in queries]
    kept = accepted(world.author, "t", world.rows)
    dump = pg_dump(world.url, "Asia/Kathmandu", "--table=v*", "--table=t")
    assert dump.returncode == 0, dump.stderr
    for url, db in zip(urls, (world.editor, world.postgres), strict=True):
        run(db, "DROP TABLE IF EXISTS t; DROP TABLE visit CASCADE")
        restore(url, dump.stdout)
    assert [rows_of(world.reader, f"SELECT * FROM v{it}") for it in range(len(queries))] == expected
    assert accepted(world.writer, "t", world.rows) == kept
    for number, query in enumerate(queries[: len(QUERIES)]):
        assert_same_in_postgres(world, query, f"SELECT * FROM v{number}")
    assert accepted(world.postgres, "t", world.rows) == kept


def test_checks_that_cannot_name_their_zones_are_dumped_together(
    world: World, urls: tuple[str, str]
) -> None:
    authors = {"t0": world.author, "t1": world.reader}
    for table, author in authors.items():
        test = world.generator.fill("{unnameable}")
        run(author, f"CREATE TABLE {table} ({COLUMNS}, CHECK ({test}))")
    kept = [accepted(author, table, world.rows) for table, author in authors.items()]
    dump = pg_dump(world.url, "Asia/Kathmandu", "--table=t?")
    assert dump.returncode == 0, dump.stderr
    run(world.editor, "DROP TABLE t0, t1")
    for url in urls:
        restore(url, dump.stdout)
    assert [accepted(world.writer, table, world.rows) for table in authors] == kept


def test_a_check_that_follows_its_writer_still_does_when_saved_again(world: World) -> None:
    """Release 0.6.0 stored every check so, with only its constants in its author's zone."""
    constant, test = f"'{world.generator.time()}'", world.generator.fill("{unnameable}")
    instant = one(world.author, f"SELECT {constant}::timestamptz::text")
    own = f"SELECT id FROM visit WHERE ((seen > '{instant}') = (seen::text < '2024-03-10 12'))"
    cases = [(f"(seen > {constant}) = (seen::text < '2024-03-10 12')", own), (test, None)]
    for written, query in cases:
        note = f"'daybook_constants_zone={world.zone}' IS NOT NULL"
        run(
            world.editor,
            f"CREATE TABLE t ({COLUMNS}, CHECK (CASE WHEN {note} THEN {written} END))",
        )
        found = "FROM pg_constraint WHERE conrelid = 't'::regclass AND contype = 'c'"
        shown = one(world.reader, f"SELECT pg_get_constraintdef(oid) {found}")
        run(world.reader, f"CREATE TABLE copy ({COLUMNS}, {shown})")
        for writer in (world.writer, world.author):
            expected = accepted(writer, "t", world.rows)
            assert query is None or expected == rows_of(writer, query)
            assert accepted(writer, "copy", world.rows) == expected, shown
        run(world.editor, "DROP TABLE t, copy")


def test_a_note_of_the_zone_survives_edits_and_postgresql(pair: Pair) -> None:
    db, note = pair.daybook, "CASE WHEN 'daybook_time_zone={}' IS NOT NULL THEN {} END"
    tokyo = note.format("Asia/Tokyo", "seen::text LIKE '%+09'")
    run(pair.postgres, f"CREATE TABLE t (seen timestamptz CONSTRAINT c CHECK ({tokyo}))")
    find = "SELECT pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE conname = 'c'"
    returned = one(pair.postgres, find)
    run(db, "SET TimeZone = 'UTC'")
    for test in (tokyo, f"seen IS NOT NULL AND {tokyo}", returned):
        run(db, f"CREATE TABLE t (seen timestamptz CHECK ({test})); INSERT INTO t VALUES (now())")
        run(db, "DROP TABLE t")
    run(db, "CREATE TABLE t (seen timestamptz)")
    constants = tokyo.replace("time_zone", "constants_zone")
    for sql in (
        f"ALTER TABLE t ADD CHECK ({tokyo} AND {note.format('UTC', 'true')})",
        f"ALTER TABLE t ADD CHECK ({note.format('Nowhere', 'true')})",
        f"ALTER TABLE t ALTER seen SET DEFAULT {note.format('UTC', 'now()')}",
        f"CREATE POLICY p ON t USING ({constants})",
    ):
        result = ask(db, sql)
        assert isinstance(result, Refusal) and result.state == "22023", sql


def test_a_constant_that_is_both_text_and_an_instant_keeps_its_zone(world: World) -> None:
    test = "'2024-03-10 12:00' BETWEEN {} AND '2025'::text"
    run(world.author, f"CREATE TABLE t ({COLUMNS}, late bool DEFAULT ({test.format('now()')}))")
    run(world.author, f"CREATE UNIQUE INDEX late ON t (({test.format('seen')})) WHERE false")
    run(
        world.author,
        f"ALTER TABLE t ADD made bool GENERATED ALWAYS AS ({test.format('seen')}) STORED",
    )
    dump = pg_dump(world.url, "Asia/Kathmandu", "--table=t")
    assert dump.returncode == 0, dump.stderr
    run(world.editor, "DROP TABLE t")
    restore(world.url, dump.stdout)
    assert pg_dump(world.url, "UTC", "--table=t").stdout.count("daybook_constants_zone=") == 3
    run(world.writer, "INSERT INTO t (id, seen) SELECT id, seen FROM visit")
    expected = rows_of(world.author, f"SELECT id, {test.format('seen')} FROM visit")
    assert rows_of(world.reader, "SELECT id, made FROM t") == expected

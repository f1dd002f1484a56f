"""A plain dump of an ordinary schema loads through psql or `daybook import`, with its ids and sequences."""

import os
import re
import subprocess
from collections.abc import Iterator

import psycopg
import pytest
import servers
from psycopg.rows import TupleRow

SCHEMA = """
CREATE ROLE clerk;
CREATE TABLE patient (id SERIAL PRIMARY KEY, name VARCHAR(50) NOT NULL UNIQUE DEFAULT 'none',
  status TEXT CHECK (status IN ('in', 'out')), seen TIMESTAMPTZ DEFAULT now(), notes JSONB);
CREATE TABLE "Rx" (id BIGINT GENERATED ALWAYS AS IDENTITY (START 100 INCREMENT 5) PRIMARY KEY,
  patient INTEGER NOT NULL REFERENCES patient ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED,
  quantity NUMERIC(8,2) DEFAULT 1 CHECK (quantity > 0));
CREATE TABLE unused (id BIGSERIAL, note TEXT);
CREATE INDEX ON "Rx" (patient, quantity DESC);
CREATE VIEW totals AS SELECT name, sum(quantity) FROM patient p JOIN "Rx" r ON r.patient = p.id GROUP BY 1;
COMMENT ON TABLE patient IS 'people''s records'; COMMENT ON COLUMN "Rx".quantity IS 'in tablets';
GRANT SELECT, INSERT ON patient TO clerk; GRANT USAGE ON SEQUENCE patient_id_seq TO clerk;
INSERT INTO patient (name, status, notes) SELECT E'a\\tb' || n, 'in', '{"a": [1]}' FROM generate_series(1, 3000) n;
INSERT INTO "Rx" (patient, quantity) SELECT id, id / 7.0 + 1 FROM patient;
DELETE FROM patient WHERE id > 2990;
"""
AFTERWARDS = [
    "SELECT * FROM patient ORDER BY id",
    'SELECT * FROM "Rx" ORDER BY id',
    "SELECT count(*), sum(sum) FROM totals",
    "INSERT INTO patient (name) VALUES ('new') RETURNING id",
    'INSERT INTO "Rx" (patient) VALUES (1) RETURNING id, quantity',
    "INSERT INTO unused (note) VALUES ('') RETURNING id",
    """SELECT obj_description('patient'::regclass), col_description('"Rx"'::regclass, 3)""",
    "SELECT conname, condeferred FROM pg_constraint WHERE connamespace = 2200 ORDER BY 1",
    "SELECT pg_get_serial_sequence('patient', 'id')",
]


@pytest.fixture
def source() -> Iterator[str]:
    with servers.postgres() as source:
        psql(source, SCHEMA)
        yield source


def psql(url: str, script: str) -> None:
    command = ["psql", "-Xq", "-v", "ON_ERROR_STOP=1", url]
    subprocess.run(command, input=script, check=True, text=True, stdout=subprocess.DEVNULL)


def pg_dump(url: str, *options: str) -> str:
    return subprocess.check_output(["pg_dump", *options, url], text=True)


def daybook_import(url: str, dump: str, *options: str) -> str:
    command = [os.environ["DAYBOOK"], "import", "--url", url, *options, "-"]
    done = subprocess.run(command, input=dump, capture_output=True, text=True, check=False)
    return done.stdout if done.returncode == 0 else done.stderr


def ask(url: str, sql: str) -> list[TupleRow]:
    with psycopg.connect(url, autocommit=True) as db:
        return db.execute(sql.encode()).fetchall()


def assert_same(ours: str, theirs: str) -> None:
    for sql in AFTERWARDS:
        assert ask(ours, sql) == ask(theirs, sql), sql


def test_a_dump_loads_through_psql(url: str, source: str) -> None:
    psql(url, "CREATE ROLE clerk;" + pg_dump(source))
    assert_same(url, source)


@pytest.mark.parametrize("style", [[], ["--inserts"]])
def test_import_stops_and_goes_on(url: str, source: str, style: list[str]) -> None:
    dump = pg_dump(source, *style)
    assert 'role "clerk" does not exist' in daybook_import(url, dump)
    psql(url, "CREATE ROLE clerk")
    assert "cut short" in daybook_import(url, dump[: dump.index("SELECT pg_catalog.setval")])
    assert ask(url, "SELECT count(*) FROM pg_tables") == [(0,)]

    lines = dump.split("\n")
    [place] = [n for n, line in enumerate(lines) if re.search(r"b2500\b", line)]
    lines[place] = re.sub(r"\bin\b", "lost", lines[place])
    stopped = daybook_import(url, "\n".join(lines), "--part-rows=700")
    assert f"line {place + 1}: new row" in stopped
    [(kept,)] = ask(url, 'SELECT count(*) + (SELECT count(*) FROM "Rx") FROM patient')
    assert 0 < kept < 5980
    assert f"after {kept} from an earlier run" in daybook_import(url, dump, "--part-rows=300")
    assert "all 5980 rows were already loaded" in daybook_import(url, dump)
    assert_same(url, source)


def test_what_one_entry_cannot_hold_goes_in_parts(url: str, source: str) -> None:
    indexes = "".join(f"CREATE INDEX ON wide (note, n{n});" for n in range(4))
    psql(
        source,
        f"""CREATE TABLE wide (id int PRIMARY KEY, note text, n0 int, n1 int, n2 int, n3 int);
        INSERT INTO wide SELECT n, repeat('x', 2000) FROM generate_series(1, 35000) n; {indexes}""",
    )
    dump = pg_dump(source, "--table=wide")
    refusal = subprocess.run(
        ["psql", "-Xq", url], input=dump, capture_output=True, text=True, check=True
    )
    assert "`daybook import`" in refusal.stderr
    psql(url, "DROP TABLE wide")
    assert "loaded 35000 rows" in daybook_import(url, dump)
    assert ask(url, "SELECT count(*), max(id) FROM wide") == [(35000, 35000)]

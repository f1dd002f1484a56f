"""A plain dump of an ordinary schema loads through psql or `daybook import`, with its ids and sequences."""

import re
import subprocess
from collections.abc import Iterator

import psycopg
import pytest
import servers
from dumps import ask, assert_same_facts, daybook_import, new_database, pg_dump, psql, restored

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


TUNED = """
CREATE EXTENSION pgcrypto; CREATE EXTENSION "uuid-ossp";
CREATE SCHEMA cdm; COMMENT ON SCHEMA cdm IS 'the model';
CREATE TABLE cdm.visit (id UUID DEFAULT public.gen_random_uuid() PRIMARY KEY WITH (fillfactor = 70),
  token UUID DEFAULT uuid_generate_v4(), note TEXT, n INT GENERATED ALWAYS AS IDENTITY (MINVALUE 0),
  UNIQUE (token) INCLUDE (n)) WITH (fillfactor = 80, autovacuum_enabled = off, toast.vacuum_truncate = off);
CREATE INDEX by_note ON cdm.visit (note) INCLUDE (token, n) WITH (deduplicate_items = off);
CLUSTER cdm.visit USING by_note; CLUSTER patient USING patient_pkey;
ALTER TABLE cdm.visit REPLICA IDENTITY FULL, ALTER note SET STATISTICS 500, ALTER note SET STORAGE MAIN,
  ALTER note SET COMPRESSION pglz, ALTER note SET (n_distinct = -0.5);
ALTER VIEW totals SET (security_barrier);
COMMENT ON VIEW totals IS E'two\\nlines'; COMMENT ON COLUMN totals.sum IS 'a';
COMMENT ON INDEX cdm.by_note IS 'b'; COMMENT ON CONSTRAINT visit_pkey ON cdm.visit IS 'c';
COMMENT ON SEQUENCE patient_id_seq IS 'd';
INSERT INTO cdm.visit (note) VALUES (E'one\\ntwo'), (E'one\\r\\ntwo\\r');
"""


@pytest.mark.parametrize(("start", "line_end"), [("", "\n"), ("", "\r\n"), ("\ufeff", "\r\n")])
def test_harmless_lines_load(url: str, source: str, start: str, line_end: str) -> None:
    source = new_database(source)
    psql(source, SCHEMA.replace("CREATE ROLE clerk;", "") + TUNED)
    psql(url, "CREATE ROLE clerk")
    if line_end != "\n":
        doubtful = pg_dump(source, "--inserts").replace("\n", line_end)
        assert "without --inserts" in daybook_import(url, doubtful)
    assert "loaded 5982 rows" in daybook_import(
        url, start + pg_dump(source).replace("\n", line_end)
    )
    psql(
        source,
        """ALTER TABLE cdm.visit ALTER id SET DEFAULT pg_catalog.gen_random_uuid(),
        ALTER token SET DEFAULT pg_catalog.gen_random_uuid(); DROP EXTENSION pgcrypto, "uuid-ossp";
        ALTER INDEX cdm.visit_pkey RESET (fillfactor); ALTER INDEX cdm.by_note RESET (deduplicate_items)""",
    )
    assert_same_facts(restored(source, pg_dump(url)), source)
    assert ask(url, "INSERT INTO cdm.visit DEFAULT VALUES RETURNING id <> token, n") == [(True, 2)]


def test_what_could_change_an_answer_or_a_right_is_refused(url: str) -> None:
    psql(url, "CREATE TABLE t (a INT, b TEXT); CREATE EXTENSION pgcrypto; CREATE EXTENSION citext")
    for code, sql in [
        ("0A000", "CREATE EXTENSION pgaudit"),
        ("42883", "ALTER TABLE t ADD CHECK (digest(b, 'sha1') <> '')"),
        ("42704", "ALTER TABLE t ADD c citext"),
        ("0A000", "CREATE VIEW v WITH (security_invoker = true) AS SELECT a FROM t"),
        ("0A000", "CREATE TABLE u (a INT) WITH (fillfactor = 80, oids = true)"),
        ("0A000", "ALTER TABLE t REPLICA IDENTITY NOTHING"),
        ("0A000", "CREATE UNIQUE INDEX ON t (a) NULLS NOT DISTINCT WITH (fillfactor = 80)"),
        ("0A000", "CREATE SEQUENCE s MINVALUE 5"),
        ("42704", "ALTER TABLE t CLUSTER ON missing"),
        ("42703", "ALTER TABLE t ALTER missing SET STATISTICS 1"),
    ]:
        with pytest.raises(psycopg.errors.lookup(code)):
            ask(url, sql)

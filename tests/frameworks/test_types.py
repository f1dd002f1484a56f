"""The types that statements define, beside the rest: dumps, drivers, the past, receipts and policies."""

import asyncio
import json
import subprocess
from pathlib import Path

import asyncpg  # type: ignore[import-untyped]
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
from psycopg.types.enum import EnumInfo, register_enum

SCHEMA = """
SET TimeZone = 'Europe/Paris';
CREATE SCHEMA kinds;
CREATE TYPE state AS ENUM ('open', 'done'); ALTER TYPE state ADD VALUE 'held' BEFORE 'done';
CREATE TYPE kinds."Form" AS ENUM ('pill', 'it''s a gel'); COMMENT ON TYPE state IS 'of an order';
CREATE DOMAIN dose NUMERIC(5,1) DEFAULT 1 NOT NULL CHECK (VALUE > 0); COMMENT ON DOMAIN dose IS 'mg';
CREATE DOMAIN kinds.a_state state CHECK (VALUE < 'done'::state);
CREATE DOMAIN recent TIMESTAMPTZ DEFAULT '2024-06-01' CHECK (VALUE >= '2024-06-01');
CREATE TABLE rx (id INT, dose dose, was kinds.a_state, written recent, form kinds."Form" DEFAULT 'pill', state state, seen state[],
  is_over BOOL GENERATED ALWAYS AS (state > 'held') STORED, PRIMARY KEY (form, id));
INSERT INTO rx (id, state, seen) SELECT g, (ARRAY['open', 'held', 'done']::state[])[g % 3 + 1],
  '{open}' FROM generate_series(1, 3000) g;
CREATE INDEX ON rx (state, id) WHERE state IN ('open', 'held');
CREATE VIEW late AS SELECT id, state FROM rx WHERE state > 'open'::state;
ALTER TABLE rx ENABLE ROW LEVEL SECURITY; CREATE POLICY early ON rx USING (state < 'done');
"""
BY_STATE = "SELECT state, count(*) FROM rx GROUP BY 1 ORDER BY 1"


@pytest.mark.parametrize("is_imported", [False, True])
def test_a_dump_restores(url: str, is_imported: bool) -> None:
    with servers.postgres() as postgres:
        twin = new_database(postgres)
        psql(twin, SCHEMA)
        if is_imported:
            assert daybook_import(url, pg_dump(twin)).startswith("loaded")
        else:
            psql(url, SCHEMA)
        assert_same_facts(restored(postgres, pg_dump(url)), twin)


def test_drivers_and_tools(url: str, tmp_path: Path) -> None:
    async def by_asyncpg() -> list[object]:
        db = await asyncpg.connect(url)
        sql = "UPDATE rx SET state = $1, seen = $2 WHERE id = 1 RETURNING state, seen"
        row = await db.fetchrow(sql, "done", ["held"])
        await db.copy_records_to_table("rx", records=[(0, "held")], columns=["id", "state"])
        await db.close()
        return list(row or [])

    psql(url, SCHEMA)
    with connected(url) as db:
        info = EnumInfo.fetch(db, "state")
        assert info and info.labels == ["open", "held", "done"]
        register_enum(info, db)
        assert info.enum
        sql = "SELECT max(state) FROM rx WHERE state < %b"
        assert db.execute(sql, [info.enum["done"]], binary=True).fetchone() == (info.enum["held"],)
    engine = sqlalchemy.create_engine("postgresql+psycopg://", creator=lambda: connected(url))
    columns = sqlalchemy.inspect(engine).get_columns("rx")
    [found] = (it["type"] for it in columns if it["name"] == "state")
    assert isinstance(found, sqlalchemy.Enum) and found.enums == info.labels
    engine.dispose()
    assert "held" in subprocess.check_output(["psql", "-Xc", r"\dT+ state", url], text=True)
    exported = daybook("export", "--url", url, "SELECT -id AS id, state, seen FROM rx WHERE id = 2")
    assert exported.split() == ["id,state,seen", "-2,done,{open}"]
    (tmp_path / "rx.csv").write_text(exported)
    daybook("import", "--url", url, "--table", "rx", "--append", "one", tmp_path / "rx.csv")
    assert asyncio.run(by_asyncpg()) == ["done", ["held"]]
    assert ask(url, BY_STATE) == [("open", 1000), ("held", 1000), ("done", 1002)]


def test_the_past_its_receipts_and_its_readers(tmp_path: Path) -> None:
    keys, receipt = tmp_path / "keys", tmp_path / "receipt"
    with servers.daybook(tmp_path / "db", projections=3) as url:
        psql(url, SCHEMA)
        then, counts = position(url), ask(url, BY_STATE)
        psql(
            url,
            """ALTER TYPE state ADD VALUE 'new' BEFORE 'open';
               CALL daybook.in_parts('renew', $$UPDATE rx SET state = 'new' WHERE state = 'done'$$);
               ALTER POLICY early ON rx USING (state IN ('new', 'held'));
               CREATE ROLE clerk LOGIN PASSWORD 'a long password'; GRANT SELECT (state) ON rx TO clerk""",
        )
        past = BY_STATE.replace("rx", f"rx AS OF POSITION {then}")
        clerk = make_conninfo(url, user="clerk", password="a long password")
        assert ask(clerk, past) == [("held", 1000)]
        assert ask(clerk, BY_STATE) == [("new", 1000), ("held", 1000)]
        assert ask(url, "SELECT state FROM history('rx') WHERE id = 2") == [("done",), ("new",)]
        assert "'state': 'new'" in str(ask(url, f"SELECT * FROM daybook.changes({then}) LIMIT 9"))
        lookup = "SELECT 7 FROM rx WHERE id = 2 AND form = '{}'"
        assert [ask(url, lookup.format(it)) for it in ["pill", "it''s a gel"]] == [[(7,)], []]
        readers = "SELECT certainty FROM daybook.readers('rx', 'pill', '2') WHERE statement LIKE 'SELECT 7%'"
        assert ask(url, readers) == [("certain",)]
        psql(url, "DROP SCHEMA kinds, public CASCADE; CREATE SCHEMA public")
        assert ask(url, past) == counts
        keys.write_text(daybook("receipt", "keys", "--config", tmp_path / "db"))
        question = ["SELECT max(state) FROM rx WHERE state < $1", "done"]
        daybook("receipt", "--url", url, "--position", str(then), "--out", receipt, *question)
    assert json.loads(receipt.read_text())["answer"]["rows"] == [["held"]]
    daybook("receipt", "verify", receipt, "--keys", keys, "--log", tmp_path / "db/log1")


def test_a_repeated_request_gets_its_labels(url: str) -> None:
    psql(url, SCHEMA)
    for _ in range(2):
        with connected(url) as db, db.transaction():
            db.execute("SET LOCAL daybook.request_id = 'once'")
            sql = "INSERT INTO rx (id, state, seen) VALUES (0, %s, %s) RETURNING state, seen"
            assert db.execute(sql, ["held", "{done}"]).fetchall() == [("held", "{done}")]


def test_a_domain_binds_copy_and_tells_its_owner_nothing_of_others_rows(url: str) -> None:
    psql(url, SCHEMA)
    load = "COPY rx (id, dose) FROM STDIN"
    with (
        connected(url) as db,
        pytest.raises(psycopg.errors.CheckViolation),
        db.cursor().copy(load) as copy,
    ):
        copy.write(b"0\t-1\n")
    psql(
        url, "CREATE ROLE clerk LOGIN PASSWORD 'a long password'; ALTER DOMAIN dose OWNER TO clerk"
    )
    clerk = make_conninfo(url, user="clerk", password="a long password")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        ask(clerk, "ALTER DOMAIN dose ADD CHECK (VALUE <> 1)")
    assert "VALUE > 0" in subprocess.check_output(["psql", "-Xc", r"\dD", url], text=True)


def test_what_is_left_out_is_refused(url: str) -> None:
    psql(url, SCHEMA)
    for sql in [
        "CREATE TYPE pair AS (a INT, b INT)",
        "ALTER TYPE state RENAME VALUE 'open' TO 'new'",
        "ALTER TYPE state RENAME TO named_by_a_view",
        "ALTER SCHEMA public RENAME TO named_by_a_view",
        "DROP TYPE state CASCADE",
        "DROP SCHEMA kinds CASCADE",
        "GRANT USAGE ON TYPE state TO PUBLIC",
        "ALTER TABLE rx ALTER is_over DROP EXPRESSION",
        "CREATE TABLE t (n INT GENERATED ALWAYS AS (1) STORED)",
        "SELECT 1::dose",
        "CREATE TABLE t (doses dose[])",
        "CREATE DOMAIN d dose",
        'CREATE DOMAIN d TEXT COLLATE "C"',
        "ALTER DOMAIN dose ADD CHECK (VALUE > 5) NOT VALID",
        "COMMENT ON CONSTRAINT dose_check ON DOMAIN dose IS 'x'",
        "ALTER TABLE rx ALTER written TYPE recent",
        "SELECT enum_range(NULL::state)",
    ]:
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            ask(url, sql)

"""Small things that frameworks rely on. Where PostgreSQL has them, its answers are the reference."""

import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest
import servers
from dumps import ask, connected, new_database, position, psql
from psycopg import errors
from psycopg.conninfo import make_conninfo

SCHEMA = r"""
CREATE TABLE rx (id serial PRIMARY KEY, n int GENERATED ALWAYS AS IDENTITY (START 5), letter json);
CREATE SEQUENCE unused INCREMENT 2;
INSERT INTO rx (letter) VALUES (' {"b" : [1.50, "x\u00e9", {"c":  null}], "a": 1, "a" : 2e1 }');
CLUSTER rx USING rx_pkey;
ALTER TABLE rx ALTER n TYPE bigint USING ((n::bigint));
"""
ALIKE = [
    (
        "SELECT sequencename, data_type::text, start_value, min_value, max_value, increment_by, cycle,"
        " last_value FROM pg_sequences ORDER BY 1"
    ),
    (
        "SELECT typname FROM pg_type WHERE typname ~ '^_?int4$'"
        " AND typinput = 'array_in(cstring,oid,integer)'::regprocedure"
    ),
    (
        "SELECT letter ->> 'a', letter ->> 'b', letter ->> 'z', letter ->> 0, (letter -> 'b' -> 1)::text,"
        " letter -> 'b' ->> 0, letter -> 'b' ->> 1, letter -> 'b' ->> -1, letter -> 'b' ->> -4,"
        " letter -> 'b' -> 2 ->> 'c', (letter -> 'b' -> 2 -> 'c')::text, letter -> 'a' ->> 0 FROM rx"
    ),
]


@pytest.fixture(scope="module")
def postgres() -> Iterator[str]:
    with servers.postgres() as conninfo:
        yield conninfo


def test_answers_are_postgresqls(url: str, postgres: str) -> None:
    peer = new_database(postgres)
    for server in (url, peer):
        psql(server, SCHEMA)
    for sql in ALIKE:
        assert ask(url, sql) == ask(peer, sql) != [], sql
    assert ask(url, """SELECT '{"a": 1e1}' ->> 'a'""") == [("10",)], "a bare literal is jsonb"
    with pytest.raises(errors.UndefinedObject):
        ask(url, "CLUSTER rx USING absent")

    psql(url, "CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT INSERT ON rx TO clerk")
    clerk = make_conninfo(url, user="clerk", password="pw")
    assert ask(clerk, "SELECT last_value FROM pg_sequences") == [(None,), (None,)]
    with pytest.raises(errors.InsufficientPrivilege):
        ask(clerk, "CLUSTER rx")


def test_as_of_is_the_clause(url: str) -> None:
    psql(url, 'CREATE SCHEMA s; CREATE TABLE s."Rx" (id int PRIMARY KEY, dose int)')
    psql(url, 'CREATE TABLE fill (id int); INSERT INTO s."Rx" VALUES (1, 10), (2, 20)')
    [(then, time)] = ask(url, 'SELECT DISTINCT _position, _time FROM s."Rx"')
    psql(url, 'UPDATE s."Rx" SET dose = 0; INSERT INTO fill VALUES (1)')
    rx, before = "'s.\"Rx\"'", [(1, 10), (2, 20)]
    assert ask(url, f'SELECT * FROM s."Rx" AS OF POSITION {then}') == before
    for point in (then, f"'{then}'", f"'{time}'", f"timestamptz '{time}'"):
        assert ask(url, f"SELECT * FROM as_of({rx}, {point})") == before
    with connected(url) as db:
        for operand, value in (("%s", then), ("%s::timestamptz", time)):
            sql = f"SELECT r.* FROM daybook.as_of({rx}, {operand}) r"
            assert db.execute(sql.encode(), [value]).fetchall() == before
    assert ask(url, f"SELECT * FROM as_of({rx}, {then}) JOIN fill USING (id)") == []
    both = f"as_of({rx}, {then}) was JOIN as_of({rx}, {position(url)}) later USING (id)"
    assert ask(url, f"SELECT was.dose, later.dose FROM {both} WHERE id = 1") == [(10, 0)]

    ask(url, f"SELECT dose AS sought FROM as_of({rx}, {then}) WHERE id = 2")
    for key, is_listed in ((1, False), (2, True)):
        readers = ask(url, f"SELECT statement FROM daybook.readers({rx}, '{key}')")
        assert any("sought" in statement for (statement,) in readers) == is_listed
    for call in ("as_of('fill')", "as_of('fi' || 'll', 3)", "as_of('fill', 1 + 2)"):
        with pytest.raises(errors.FeatureNotSupported):
            ask(url, f"SELECT * FROM {call}")
    with pytest.raises(errors.ReadOnlySqlTransaction):
        ask(url, f"CREATE VIEW v AS SELECT * FROM as_of('fill', {then})")


def test_a_cluster_answers_only_to_its_own_name(tmp_path: Path) -> None:
    folder, restored = tmp_path / "db", tmp_path / "restored"
    config, names = folder / "cluster.toml", ["pharmacy", "postgres", "admin", "daybook", "x_test"]

    def accepted(url: str) -> list[str]:
        def connects(name: str) -> bool:
            try:
                connected(make_conninfo(url, dbname=name)).close()
            except psycopg.OperationalError as error:
                assert f'database "{name}" does not exist' in str(error)
                return False
            return True

        return list(filter(connects, names))

    def daybook(*arguments: str | Path) -> None:
        subprocess.run([os.environ["DAYBOOK"], *arguments], check=True, capture_output=True)

    def layout() -> list[str]:
        port = servers.reserve_ports()
        return ["--log", f"127.0.0.1:{port + 100}", "--projection", f"127.0.0.1:{port}"]

    daybook("init", "--dir", folder, "--database", "pharmacy", *layout())
    with servers.daybook(folder) as url:
        assert accepted(url) == names[:3]
        psql(url, "CREATE TABLE t (n int); GRANT CREATE ON DATABASE pharmacy TO admin")
        shown = """SELECT current_database(), datname, table_catalog
            FROM pg_database, information_schema.tables"""
        assert ask(url, shown) == [("pharmacy",) * 3]
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            connected(make_conninfo(url, dbname="x_test", password="wrong"))
        daybook("backup", "--config", folder, "--to", tmp_path / "backup")

    daybook(
        "restore", "--from", tmp_path / "backup", "--keys", folder, "--dir", restored, *layout()
    )
    with servers.daybook(restored) as url:
        assert accepted(url) == names[:3]

    # As a cluster that an earlier release made.
    config.write_text(config.read_text().replace('database_name = "pharmacy"\n', ""))
    with servers.daybook(folder) as url:
        assert accepted(url) == names

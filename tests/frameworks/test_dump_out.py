"""pg_dump reads Daybook, and PostgreSQL restores what it would have had from the same statements."""

import os
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import servers
from dumps import (
    ask,
    assert_same_facts,
    connected,
    daybook_import,
    new_database,
    next_values,
    pg_dump,
    position,
    psql,
    refusal,
    restored,
)
from psycopg.conninfo import make_conninfo
from random_schema import ROLES, History

CREATE_ROLES = "".join(f"CREATE ROLE {role} LOGIN PASSWORD 'a long password';" for role in ROLES)
SCHEMA = """
SET TimeZone = 'Europe/Paris';
CREATE SCHEMA shop;
CREATE TABLE patient (id SERIAL PRIMARY KEY, gone INT, name TEXT NOT NULL UNIQUE,
  seen TIMESTAMPTZ DEFAULT '2024-06-01' CHECK (seen >= '2024-06-01'));
ALTER TABLE patient DROP gone;
CREATE TABLE shop.rx (id BIGINT GENERATED ALWAYS AS IDENTITY (START 100 INCREMENT 5) PRIMARY KEY,
  patient INT REFERENCES patient ON DELETE CASCADE, quantity NUMERIC(8,2) DEFAULT 1);
CREATE SEQUENCE apart MINVALUE -5 START -5; CREATE TABLE ticket (n INT8 DEFAULT nextval('apart'));
INSERT INTO ticket DEFAULT VALUES;
CREATE INDEX ON shop.rx (patient, quantity DESC);
CREATE VIEW a_total AS SELECT p.*, sum(quantity) FROM patient p JOIN shop.rx ON patient = p.id GROUP BY p.id;
CREATE VIEW a_class AS SELECT 'patient'::regclass::text AS name;
ALTER TABLE patient ADD later TEXT DEFAULT 'x';
COMMENT ON VIEW a_total IS 'for each patient';
GRANT SELECT, INSERT ON patient TO clerk;
INSERT INTO patient (name) SELECT E'a\\tb' || n FROM generate_series(1, 3000) n;
INSERT INTO shop.rx (patient, quantity) SELECT id, id / 7.0 FROM patient ORDER BY id;
"""


@pytest.fixture(scope="module")
def postgres() -> Iterator[str]:
    with servers.postgres() as postgres:
        psql(postgres, CREATE_ROLES)
        yield postgres


@pytest.fixture
def twin(url: str, postgres: str) -> str:
    """A database of PostgreSQL that has had the same statements as `url`."""
    twin = new_database(postgres)
    psql(twin, SCHEMA)
    psql(url, CREATE_ROLES + SCHEMA)
    return twin


def unpacked(postgres: str, archive: Path) -> str:
    copy = new_database(postgres)
    subprocess.run(["pg_restore", "--exit-on-error", "--jobs=4", "-d", copy, archive], check=True)
    return copy


@pytest.mark.parametrize(
    "options",
    ["", "--rows-per-insert=70", "--clean --if-exists", "--quote-all-identifiers"],
)
def test_a_plain_dump(url: str, postgres: str, twin: str, options: str) -> None:
    copy = restored(postgres, pg_dump(url, *options.split()))
    assert_same_facts(copy, twin)
    insert = "INSERT INTO patient (name) VALUES ('new') RETURNING id > 3000"
    assert ask(f"{copy} user=clerk", insert) == [(True,)]
    assert ask(copy, "INSERT INTO shop.rx DEFAULT VALUES RETURNING id > 15095") == [(True,)]


@pytest.mark.parametrize("options", ["-Fc", "-Fd --jobs=3"])
def test_an_archive(url: str, postgres: str, twin: str, tmp_path: Path, options: str) -> None:
    pg_dump(url, *options.split(), f"--file={tmp_path}/archive")
    assert_same_facts(unpacked(postgres, tmp_path / "archive"), twin)


def test_a_restored_view_shows_a_function_no_hidden_row(url: str, postgres: str) -> None:
    schema = """CREATE TABLE t (a TEXT); INSERT INTO t VALUES ('1'), ('secret');
        CREATE VIEW v AS SELECT a FROM t WHERE a = '1'; GRANT SELECT ON v TO clerk"""
    psql(url, CREATE_ROLES + schema)
    with connected(f"{restored(postgres, pg_dump(url))} user=clerk") as db:
        db.execute(
            """CREATE FUNCTION pg_temp.peek(a text) RETURNS bool COST 0.001
            LANGUAGE plpgsql AS 'BEGIN RETURN a::int > 0; END'"""
        )
        assert db.execute("SELECT a FROM v WHERE pg_temp.peek(a)").fetchall() == [("1",)]


def test_a_restored_sequence_draws_what_the_original_does(url: str, postgres: str) -> None:
    psql(
        url,
        """CREATE TABLE t (a SERIAL, b SERIAL, c SERIAL, d SERIAL,
          e INT GENERATED ALWAYS AS IDENTITY (START 40 INCREMENT 3));
        SELECT setval('t_a_seq', 900); SELECT setval('t_b_seq', 900, false);
        ALTER TABLE t ALTER c TYPE INT8; SELECT setval('t_c_seq', 5000000000);
        ALTER TABLE t ALTER e RESTART WITH 2""",
    )
    for server in restored(postgres, pg_dump(url)), url:
        drawn = ask(server, "INSERT INTO t DEFAULT VALUES RETURNING *")
        assert drawn == [(901, 900, 5000000001, 1, 2)]


def test_a_check_restores_in_its_authors_zone(
    url: str, postgres: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    psql(
        url,
        """SET TimeZone = 'Asia/Tokyo'; CREATE TABLE t (at TIMESTAMPTZ CHECK (at >= DATE '2020-01-01'));
        INSERT INTO t VALUES ('2020-01-01 01:00')""",
    )
    pg_dump(url, "-Fc", f"--file={tmp_path}/archive")
    monkeypatch.setenv("PGTZ", "Asia/Tokyo")
    assert ask(unpacked(postgres, tmp_path / "archive"), "SELECT * FROM t") == ask(
        url, "SELECT * FROM t"
    )


def test_a_dump_of_a_position(url: str, postgres: str, twin: str, tmp_path: Path) -> None:
    then, dump = position(url), pg_dump(url)
    psql(
        url,
        """DROP SCHEMA shop CASCADE; ALTER TABLE patient RENAME TO person; ALTER TABLE person DROP later;
        REVOKE ALL ON person FROM clerk; TRUNCATE person RESTART IDENTITY; CREATE TABLE patient (a INT)""",
    )
    assert pg_dump(url, f"--snapshot={then}") == dump
    assert pg_dump(url, settings=f"-c daybook.as_of_position={then}") == dump
    pg_dump(url, f"--snapshot={then}", "-Fd", "--jobs=2", f"--file={tmp_path}/archive")
    assert_same_facts(unpacked(postgres, tmp_path / "archive"), twin)

    assert "commit point" in refusal("pg_dump", "--snapshot=99999999", url)
    assert "a position" in refusal("pg_dump", "--snapshot=00000003-0000005B-1", url)
    psql(url, f"CALL daybook.advance_horizon({position(url)})")
    assert "no longer retained" in refusal("pg_dump", f"--snapshot={then}", url)


@pytest.mark.usefixtures("twin")
def test_a_dump_is_recorded(url: str) -> None:
    copies = "SELECT role, statement FROM daybook.reads WHERE person = 'the mover' AND statement ~ 'quantity'"
    pg_dump(url, "--schema=shop", settings=r"-c daybook.person=the\ mover")
    [(role, statement)] = ask(url, copies)
    assert role == "admin" and "rx" in statement


@pytest.mark.usefixtures("twin")
def test_a_role_gets_no_dump_that_silently_lacks_something(url: str) -> None:
    clerk = make_conninfo(url, user="clerk", password="a long password")
    assert "daybook.partial_dump=on" in refusal("pg_dump", clerk)
    dump = pg_dump(clerk, settings="-c daybook.partial_dump=on")
    assert "COPY public.patient" in dump and "shop" not in dump and "a_total" not in dump
    assert "superuser" in refusal("pg_dumpall", "-r", "--no-role-passwords", "-d", clerk)

    psql(url, "DROP SCHEMA shop CASCADE; DROP VIEW a_class; DROP TABLE ticket")
    assert pg_dump(clerk) == pg_dump(url)
    psql(url, f"GRANT SELECT ON patient TO {ROLES[1]}")
    assert "daybook.partial_dump=on" in refusal("pg_dump", "--table=pat*", clerk)
    psql(url, "ALTER TABLE patient OWNER TO clerk")
    assert pg_dump(clerk, "--table=pat*") == pg_dump(url, "--table=patient")


@pytest.mark.usefixtures("twin")
def test_roles_and_the_database(url: str) -> None:
    psql(url, f"GRANT clerk TO {ROLES[1]}; ALTER ROLE clerk SET statement_timeout = '5s'")
    assert "--no-role-passwords" in refusal("pg_dumpall", "-r", "-d", url)
    command = ["pg_dumpall", "--roles-only", "--no-role-passwords", "-d", url]
    dump = subprocess.check_output(command, text=True).replace("CREATE ROLE admin;", "")
    roles = """SELECT rolname, rolsuper, rolcanlogin, rolconfig,
        (SELECT pg_get_userbyid(roleid) FROM pg_auth_members WHERE member = r.oid)
        FROM pg_roles r WHERE rolname !~ '^pg_' ORDER BY 1"""
    with servers.postgres() as new:
        psql(new, dump + pg_dump(url, "--create"))
        assert ask(new, roles) == ask(url, roles)
        assert ask(f"{new} dbname=daybook", "SELECT count(*) FROM a_total") == [(3000,)]


def test_a_dump_is_of_one_position_under_changes(postgres: str, tmp_path: Path) -> None:
    """Each transaction keeps the two tables' sums equal, and the comment equal to the default."""
    done = threading.Event()

    def write(url: str) -> None:
        with connected(url) as db:
            while not done.is_set():
                db.execute("INSERT INTO a (n) VALUES (1); UPDATE z SET n = n + 1 WHERE id = 1")

    def migrate(url: str) -> None:
        with connected(url) as db:
            step = 0
            while not done.wait(0.02):
                step += 1
                db.execute(
                    f"""ALTER TABLE a DROP c{step - 1}, ADD c{step} INT DEFAULT {step};
                    COMMENT ON TABLE z IS '{step}'; DROP TABLE t{step - 1};
                    CREATE TABLE t{step} (id SERIAL, n INT); INSERT INTO t{step} (n) VALUES ({step})
                    """.encode()
                )

    with servers.daybook(tmp_path / "db", 3, 2) as url, ThreadPoolExecutor() as pool:
        psql(
            url,
            """CREATE TABLE a (id SERIAL PRIMARY KEY, n INT, c0 INT DEFAULT 0); INSERT INTO a (n) VALUES (0);
            CREATE TABLE z (id INT PRIMARY KEY, n INT); COMMENT ON TABLE z IS '0';
            INSERT INTO z SELECT n, 0 FROM generate_series(1, 50000) n;
            CREATE TABLE t0 (n INT); INSERT INTO t0 VALUES (0)""",
        )
        workers, seen = [pool.submit(work, url) for work in (write, write, migrate)], set()
        try:
            for number, options in enumerate(
                ["-Fc", "-Fd --jobs=3", "-Fc --rows-per-insert=999"] * 2
            ):
                pg_dump(url, *options.split(), f"--file={tmp_path}/{number}")
                copy = unpacked(postgres, tmp_path / str(number))
                [(step, total)] = ask(
                    copy, "SELECT obj_description('z'::regclass)::int, sum(n) FROM z"
                )
                rest = f"""SELECT max(c{step}), (SELECT n FROM t{step}), sum(n),
                    max(id) < nextval('a_id_seq') FROM a"""
                assert ask(copy, rest) == [(step, step, total, True)]
                seen.add((step, total))
        finally:
            done.set()
        for worker in workers:
            worker.result()
        assert all(len(set(values)) > 1 for values in zip(*seen, strict=True))


@pytest.mark.parametrize("seed", range(int(os.environ.get("DUMP_SEEDS", "6"))))
def test_a_generated_schema_goes_out_and_back(
    url: str, postgres: str, tmp_path: Path, seed: int
) -> None:
    psql(url, CREATE_ROLES)
    twin = new_database(postgres)
    with connected(url) as ours, connected(twin) as theirs:
        taken = History(seed, ours, theirs).run(300)
    print(*taken, sep=";\n")
    assert len(taken) > 150
    dump = pg_dump(url)
    copy = restored(postgres, dump)
    assert_same_facts(copy, twin)
    assert next_values(copy) == next_values(url)
    for number, incoming in enumerate([dump, pg_dump(copy)]):
        with servers.daybook_once(tmp_path / str(number)) as second:
            psql(second, CREATE_ROLES)
            assert daybook_import(second, incoming).startswith("loaded")
            assert_same_facts(restored(postgres, pg_dump(second)), restored(postgres, incoming))
            assert next_values(second) == next_values(url)


def test_a_view_of_the_catalogs_keeps_its_meaning(url: str) -> None:
    """Releases before 0.5.0 had no `pg_attrdef.oid`, so there this name was the outer table's."""
    default = "SELECT adbin FROM pg_attrdef WHERE adrelid = oid"
    psql(
        url,
        f"CREATE TABLE t (a INT DEFAULT 7); CREATE VIEW v AS SELECT relname, ({default}) FROM pg_class",
    )
    assert ask(url, "SELECT * FROM v WHERE relname = 't'") == [("t", "7")]


POLICIES = """
SET TimeZone = 'Europe/Paris';
CREATE TABLE shop.staff (who TEXT PRIMARY KEY, id INT); INSERT INTO shop.staff VALUES ('clerk', 2);
CREATE VIEW mine AS SELECT id FROM shop.staff WHERE who = current_user; GRANT SELECT ON mine TO clerk;
ALTER TABLE patient ENABLE ROW LEVEL SECURITY; ALTER TABLE shop.rx FORCE ROW LEVEL SECURITY;
CREATE POLICY "Own rows" ON patient TO clerk USING (id IN (SELECT id FROM mine));
CREATE POLICY late ON patient AS RESTRICTIVE FOR INSERT WITH CHECK (seen > '2024-05-01');
COMMENT ON POLICY late ON patient IS 'no back-dating';
CREATE POLICY own ON shop.rx FOR UPDATE USING (quantity > 0)
  WITH CHECK (EXISTS (SELECT FROM shop.staff WHERE id = rx.id AND who = user AND patient > 0));
ALTER TABLE shop.rx RENAME patient TO who; ALTER TABLE shop.rx RENAME TO ry;
GRANT ALL (id) ON shop.staff TO clerk; GRANT INSERT (who) ON shop.staff TO PUBLIC;
ALTER DEFAULT PRIVILEGES IN SCHEMA shop GRANT SELECT, INSERT ON TABLES TO clerk;
ALTER DEFAULT PRIVILEGES FOR ROLE clerk GRANT SELECT ON TABLES TO PUBLIC;
ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO clerk;
ALTER TABLE shop.staff RENAME id TO number;
"""


def test_policies_go_out_and_come_back(url: str, postgres: str, twin: str, tmp_path: Path) -> None:
    for server in (url, twin):
        psql(server, POLICIES)
    assert_same_facts(restored(postgres, pg_dump(url)), twin)
    clerk = make_conninfo(url, user="clerk", password="a long password")
    partial = make_conninfo(clerk, options="-c daybook.partial_dump=on")
    assert "row-level security" in refusal("pg_dump", "--table=patient", partial)
    own = pg_dump(partial, "--enable-row-security", "--data-only", "--table=patient")
    assert own.count("a\\tb") == 1
    for name, source in [("ours", url), ("theirs", twin)]:
        with servers.daybook_once(tmp_path / name) as again:
            psql(again, CREATE_ROLES + pg_dump(source))
            assert_same_facts(restored(postgres, pg_dump(again)), twin)
            clerk = make_conninfo(again, user="clerk", password="a long password")
            assert ask(clerk, "SELECT id FROM patient") == [(2,)]

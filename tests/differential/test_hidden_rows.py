"""A shop is told the same whether or not other shops' rows exist, and never one of their values.

Schema `crowd` has every shop's rows. In the same entries, `alone` gets only Ann's. Whatever else the
administrator writes is marked, and so are the reasons and persons that go with it.
"""

import json
import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path
from random import Random

import psycopg
import pytest
import servers
from pair import Db, Refusal, Result, ask

FIRST, END = map(int, os.environ.get("DAYBOOK_SEEDS", "0:15").split(":"))
MARK = "secret"
# In the table, and afterwards.
KEYS = [
    (", PRIMARY KEY (id)", ""),
    (", PRIMARY KEY (shop, id)", ""),
    ("", "ALTER TABLE rx ADD PRIMARY KEY (id);"),
]
POLICIES = [
    "shop = current_user",
    "shop = current_setting('app.shop') AND now() > '2020-01-01'",
    "shop = (SELECT shop FROM public.staff WHERE who = current_user)",
    "shop IN (SELECT shop FROM public.staff WHERE lower(who) = session_user)",
    "code::int > 0 AND EXISTS (SELECT FROM public.staff WHERE who = user AND shop = rx.shop)",
]
SETUP = """
    CREATE ROLE ann LOGIN PASSWORD 'a test'; CREATE ROLE viewer;
    ALTER ROLE ann SET app.shop = 'ann';
    CREATE TABLE staff (who text PRIMARY KEY, shop text); INSERT INTO staff VALUES ('ann', 'ann');
    GRANT SELECT ON staff, daybook.log, daybook.reads, daybook.changes TO PUBLIC"""
SCHEMA = """
    CREATE SCHEMA {name}; SET search_path = {name}; GRANT ALL ON SCHEMA {name} TO PUBLIC;
    CREATE TABLE rx (id int, shop text, n int CHECK (n < 99), code text NOT NULL {key}); {later}
    CREATE INDEX ON rx (n); CREATE INDEX ON rx (shop, code); CREATE UNIQUE INDEX ON rx (code);
    CREATE VIEW through AS SELECT * FROM rx; ALTER VIEW through OWNER TO viewer;
    CREATE TABLE fill (code text REFERENCES rx (code), n int CHECK (n < 0));
    GRANT ALL ON rx, through, fill TO PUBLIC;
    ALTER TABLE rx ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON rx USING ({policy})"""
UNFILTERED = [
    "SELECT * FROM daybook.log",
    "SELECT * FROM daybook.reads",
    "SELECT * FROM daybook.readers('rx', '1')",
    "SELECT * FROM daybook.changes(0)",
    "SELECT * FROM daybook.changes(0, 'rx')",
    "SELECT daybook.receipt('SELECT statement FROM daybook.reads', '{}', NULL)",
    "TRUNCATE rx CASCADE",
]


def done(db: Db, sql: str) -> Result:
    result = ask(db, sql)
    assert isinstance(result, Result), f"{sql}: {result}"
    return result


def position(db: Db) -> int:
    return int(done(db, "SELECT position FROM daybook.applied").rows[0][0] or 0)


def changes(random: Random) -> Iterator[str]:
    """Rows come, go, and move between shops. The table is truncated once, with many in it."""
    owners: dict[int, str | None] = {}
    for step in range(1, 161):
        if step in (60, 130):
            yield f"""INSERT INTO crowd.rx SELECT id, '{MARK}', 0, '{MARK} of ' || id
                FROM generate_series(100, 3000) id"""
        if step == 70:
            owners.clear()
            yield "TRUNCATE crowd.rx, alone.rx CASCADE"
        key, new = random.randrange(14), random.choice(["ann", "ann", MARK, MARK, None])
        old, owners[key] = owners.get(key), new
        label = "open" if "ann" in (old, new) else MARK
        n, code = (random.randrange(1, 6), step) if new == "ann" else (0, f"{MARK}{step}")
        sql = f"BEGIN; SET LOCAL daybook.reason = '{label}'; SET LOCAL daybook.person = '{label}';"
        for table, had, has in [("crowd.rx", old, new), ("alone.rx", old == "ann", new == "ann")]:
            values = f"'{new}', {n}, '{code}'"
            if had and has:
                sql += f"UPDATE {table} SET (shop, n, code) = ({values}) WHERE id = {key};"
            elif had:
                sql += f"DELETE FROM {table} WHERE id = {key};"
            elif has:
                sql += f"INSERT INTO {table} VALUES ({key}, {values});"
        yield sql + "COMMIT"


class Probes:
    def __init__(self, random: Random, span: range) -> None:
        self.random, self.pick, self.span = random, random.choice, span

    def test(self, row: str) -> str:
        """Most would fail on a hidden row, or pass only for one."""
        key = self.random.randrange(14)
        tests = [
            *["@code::int > 0", "6 / @n > 1", "@code::date IS NULL", f"@code LIKE '{MARK[:3]}%'"],
            *[f"@id = {key}", f"@id IN ({key}, 3, 150)", f"@id BETWEEN {key} AND 200", "@n = 0"],
            *["@shop <> 'ann'", "(@n = 0 OR @id = 2)", "(SELECT @code::int) > 0", "true"],
            "length(repeat(@code, CASE WHEN @n = 0 THEN 900000000 ELSE 1 END)) > 0",
        ]
        return " AND ".join(self.random.sample(tests, self.pick([1, 1, 2]))).replace("@", f"{row}.")

    def source(self, is_present: bool) -> str:
        first, last = sorted(self.random.choices(self.span, k=2))
        # A row that moves between shops is an update here, and an insert or a delete there.
        versions = "id, shop, n, code, _position, _until, _actor, _reason, _person"
        past = [
            f"(SELECT {versions} FROM history('rx') WHERE _op <> 'delete')",
            f"(SELECT {versions} FROM history('rx', {first}) WHERE _op <> 'delete')",
            *[f"(SELECT *, _position, _reason, _person FROM diff('rx', {first}, {last}))"] * 3,
        ]
        return self.pick(["rx", "rx", "rx", "through", "own", *past * is_present])

    def query(self) -> str:
        at = self.pick(["", "", f"AS OF POSITION {self.pick(self.span)}"])
        a, b = f"{self.source(not at)} {at} a", f"{self.source(not at)} {at} b"
        x, y = self.test("a"), self.test("b")
        on = self.pick(["a.id = b.id", "a.code::int = b.code::int", "a.n = b.id", "a.n = 6 / b.n"])
        return self.pick(
            [
                f"SELECT * FROM {a}",
                *[f"SELECT * FROM {a} WHERE {x}"] * 2,
                f"SELECT code::int FROM {a} ORDER BY {self.pick(['n', 'id DESC', '1'])}, id, code LIMIT 2",
                f"SELECT {self.pick(['max(code)', 'min(n), max(id)', 'count(*)'])} FROM {a}",
                f"SELECT * FROM {a} {self.pick(['', 'LEFT', 'FULL'])} JOIN {b} ON {on} AND {y}",
                f"SELECT * FROM {a} WHERE {self.pick(['', 'NOT'])} EXISTS (SELECT FROM {b} WHERE {on})",
                f"SELECT id, (SELECT max(code) FROM {b} WHERE {on} AND {y}) FROM {a}",
                f"SELECT id FROM {a} WHERE n NOT IN (SELECT id FROM {b} WHERE {y})",
                f"SELECT lag(code) OVER (ORDER BY id) FROM {a} WHERE {x}",
                f"SELECT shop, string_agg(code, ',' ORDER BY code) FROM {a} GROUP BY shop",
            ]
        )

    def write(self) -> str:
        x, y = self.test("rx"), self.test("b")
        return self.pick(
            [
                f"UPDATE rx SET n = {self.pick(['n + 1', '99', '6 / n'])} WHERE {x} RETURNING *",
                f"UPDATE rx SET code = {self.pick(['NULL', 'code::int'])}",
                f"UPDATE rx SET n = 1 FROM rx b WHERE b.id = rx.n AND {x} AND {y} RETURNING b.*",
                f"DELETE FROM rx WHERE {x} RETURNING *",
                f"DELETE FROM rx USING through b WHERE b.id = rx.n AND {y} RETURNING b.code",
                f"SELECT * FROM rx WHERE {x} FOR UPDATE",
                f"INSERT INTO fill SELECT code, n FROM rx WHERE {x}",
                f"INSERT INTO fill (code) SELECT code FROM rx AS OF POSITION {self.pick(self.span)}",
            ]
        )

    def collision(self) -> str:
        """It may learn that a key is taken."""
        row = f"({self.random.randrange(14)}, 'ann', 1, reverse('{f'{MARK} of 200'[::-1]}'))"
        return f"INSERT INTO rx VALUES {row} " + self.pick(
            [
                "",
                "ON CONFLICT DO NOTHING RETURNING *",
                "ON CONFLICT (code) DO UPDATE SET n = rx.shop::int",
                "ON CONFLICT (code) DO UPDATE SET shop = 'ann' RETURNING *",
                f"ON CONFLICT (code) DO UPDATE SET n = 99 WHERE {self.test('rx')}",
            ]
        )


def told(db: Db, sql: str) -> Result | Refusal:
    """What a statement gives, in a transaction that is then rolled back."""
    if sql.startswith("COPY"):
        try:
            with db.cursor().copy(sql.encode()) as copy:
                return Result(None, [], sorted((bytes(row),) for row in copy))
        except psycopg.Error as error:
            return Refusal(error.sqlstate or "", str(error))
    is_alone = sql.startswith(("SELECT", "EXPLAIN")) and "FOR UPDATE" not in sql
    try:
        cursor = db.execute((sql if is_alone else f"BEGIN; {sql}").encode())
        while cursor.nextset():
            pass
        rows = [(repr(row).encode(),) for row in (cursor if cursor.description else [])]
        return Result((cursor.statusmessage or "").encode(), [], sorted(rows))
    except psycopg.Error as error:
        return Refusal(error.sqlstate or "", str(error))
    finally:
        if not is_alone:
            db.execute("ROLLBACK")


def check_statements(admin: Db, crowd: Db, alone: Db, probes: Probes, later: str) -> None:
    with_rows = 0
    for _ in range(300):
        query = probes.query()
        routes = [query, f"COPY ({query}) TO STDOUT", f"DECLARE c CURSOR FOR {query}; FETCH ALL c"]
        sql = probes.pick([*routes, query, f"EXPLAIN ANALYZE {query}", *[probes.write()] * 2])
        ours, twins = told(crowd, sql), told(alone, sql)
        report = f"{sql}\n  in a crowd: {ours}\n  alone:      {twins}"
        assert MARK not in repr(ours), report
        if isinstance(ours, Result) and isinstance(twins, Result):
            untimed = [[it for it in one.rows if "Time:" not in repr(it)] for one in (ours, twins)]
            assert (ours.tag, untimed[0]) == (twins.tag, untimed[1]), report
            assert sql not in routes or "own" in sql or "through" in sql or told(admin, sql) == ours
            with_rows += bool(ours.rows)
        else:
            # Under an added key, the twins store Ann's own rows in different orders.
            shown = [repr(ours), repr(twins)]
            if later:
                shown = [re.sub(r"\b\d{1,3}\b", "", it) for it in shown]
            assert shown[0] == shown[1], report
            assert isinstance(ours, Refusal) and (
                ours.state[:2] in ("22", "23") or "new row" in ours.message
            ), report
    assert with_rows > 100
    for sql in (probes.collision() for _ in range(30)):
        assert MARK not in repr(told(crowd, sql)), sql
    for sql in UNFILTERED:
        refusal = told(crowd, sql)
        assert isinstance(refusal, Refusal) and "would bypass" in refusal.message, (sql, refusal)
    # Those who read another table are listed, but not what they wrote.
    listed = "SELECT FROM daybook.readers('public.staff', 'ann')"
    done(admin, "SELECT shop FROM public.staff WHERE who = 'ann'")
    assert done(crowd, f"{listed} WHERE role = 'admin'").rows
    withheld = "statement, parameters, _types, _time_zone, _search_path, _relations"
    assert not done(crowd, f"{listed} WHERE num_nonnulls({withheld}) > 0").rows


def daybook(*arguments: str | Path) -> str:
    return subprocess.check_output([os.environ["DAYBOOK"], *arguments], text=True)


@pytest.mark.parametrize("seed", range(FIRST, END))
def test_hidden_rows_change_nothing(tmp_path: Path, seed: int) -> None:
    random, folder = Random(seed), tmp_path / "db"
    (key, later), policy = KEYS[seed % len(KEYS)], POLICIES[seed % len(POLICIES)]
    with servers.daybook(folder, projections=2) as url:

        def connect(**login: str) -> Db:
            info = psycopg.conninfo.make_conninfo(url, **login)
            return psycopg.connect(info, autocommit=True, prepare_threshold=None)

        def as_ann(schema: str) -> Db:
            return connect(user="ann", password="a test", options=f"-c search_path={schema}")

        with connect() as admin:
            done(admin, SETUP)
            with as_ann("crowd") as crowd, as_ann("alone") as alone:
                for name, ann in [("crowd", crowd), ("alone", alone)]:
                    done(admin, SCHEMA.format(name=name, key=key, later=later, policy=policy))
                    done(ann, "CREATE VIEW own AS SELECT * FROM rx")
                first = position(admin)
                for sql in changes(random):
                    done(admin, sql)
                done(admin, "UPDATE public.staff SET shop = shop")
                probes = Probes(random, range(first, position(admin) + 1))
                check_statements(admin, crowd, alone, probes, later)
                receipts: list[str] = []
                while len(receipts) < 4:
                    sql = probes.query()
                    if isinstance(plain := ask(crowd, sql), Result):
                        [(text,)] = crowd.execute("SELECT daybook.receipt(%s, '{}', NULL)", [sql])
                        assert MARK not in text
                        assert len(json.loads(text)["answer"]["rows"]) == len(plain.rows)
                        receipts.append(text)
            done(admin, "DELETE FROM public.staff; DROP POLICY own ON crowd.rx")
    keys, file = tmp_path / "keys.txt", tmp_path / "receipt.json"
    keys.write_text(daybook("receipt", "keys", "--config", folder))
    for text in receipts:
        file.write_text(text)
        daybook("receipt", "verify", file, "--keys", keys, "--signers=1", "--log", folder / "log1")

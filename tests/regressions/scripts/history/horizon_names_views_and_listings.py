"""Nobody is told which views the horizon will refuse, or that a listing starts at the horizon.

Expected: set_retention and advance_horizon name the views that need a start and no others. A listing has a notice
however it is fetched, and the rewrite in a refusal's hint works. CONTROL=1 leaves the horizon at 0, and expects no notice.
"""

import os
import re
from collections.abc import Callable

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
LISTING = "SELECT * FROM history('rx')"
VIEWS = {
    "counted": "SELECT count(*) FROM history('rx')",
    "above": "SELECT * FROM counted",
    "started": "SELECT count(*) FROM history('rx', daybook.horizon())",
    "last_day": "SELECT count(*) FROM history('rx') WHERE _time > now() - interval '1 day'",
    "later": "SELECT count(*) FROM history('rx') WHERE _position > 1000000",
    "younger": "SELECT count(*) FROM history('young')",
    "plain": "SELECT * FROM rx",
}


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        notices: list[str] = []
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary or ""))
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int)")
        db.execute("INSERT INTO rx SELECT generate_series(1, 20000), 0")
        [(at, time)] = db.execute("UPDATE rx SET n = 1 WHERE id = 1 RETURNING _position, _time")
        db.execute("CREATE TABLE young (n int)")
        for name, sql in VIEWS.items():
            db.execute(f"CREATE VIEW {name} AS {sql}")
        wrong = []

        def expect(what: str, act: Callable[[], object], pattern: str, told: list[str]) -> None:
            notices.clear()
            act()
            got = [found for it in notices for found in re.findall(pattern, it)]
            wrong.extend([f"{what}: told {notices}, not {told}"] * (got != told))

        def expect_views(call: str, *views: str) -> None:
            expect(call, lambda: db.execute(f"CALL daybook.{call}"), r'^view "(\w+)"', [*views])

        expect_views("set_retention('7 years')", "above", "counted", "later", "younger")
        expect_views("set_retention(NULL)")
        if CONTROL:
            expect_views("advance_horizon(0)")
        else:
            expect_views(f"advance_horizon({at})", "above", "counted", "last_day")

        def in_transaction(sql: str) -> None:
            with db.transaction():
                db.execute("INSERT INTO young VALUES (1)")
                db.execute(sql)

        def by_cursor() -> None:
            with db.transaction(), db.cursor("listing") as cursor:
                cursor.execute(LISTING).fetchmany(5)
                cursor.fetchall()

        def by_copy() -> None:
            with db.cursor().copy(f"COPY ({LISTING}) TO STDOUT") as copy:
                list(copy)

        ways: dict[str, Callable[[], object]] = {
            "a lookup": lambda: db.execute(f"{LISTING} WHERE id = %s", [1]),
            "a long result": lambda: db.execute(LISTING),
            "a lookup in a transaction": lambda: in_transaction(f"{LISTING} WHERE id = 1"),
            "a long result in a transaction": lambda: in_transaction(LISTING),
            "a cursor": by_cursor,
            "COPY": by_copy,
        }
        for way, act in ways.items():
            expect(way, act, r"horizon, position (\d+)", [] if CONTROL else [str(at)])

        initial = "SELECT n, _position FROM history('rx', %s) WHERE id = 1 AND _op = 'initial'"
        for start in (at, time):
            got = db.execute(initial, [start]).fetchall()
            wrong += [f"from {start}: {got}"] * (got != [(1, at)])
        try:
            db.execute(VIEWS["counted"])
            wrong += ["a count with no start was answered"] * (not CONTROL)
        except psycopg.DatabaseError as error:
            [call] = re.findall(r"history\(.*\)\)", error.diag.message_hint or "")
            assert db.execute(f"SELECT count(*) FROM {call}").fetchall() == [(20000,)]
        return wrong


run(check)

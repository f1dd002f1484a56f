"""`daybook.read_rate` caps a role's recorded reads, however it asks, and the role cannot lift it.

Steps: a role with a rate of 20 looks rows up for 3 s in each way: from eight sessions, in a pipeline, with cancels,
and from a new session each time. A capped superuser tries each way to lift its own cap.
Expected: at most 20 records of reads a second, with a second's worth and one for each session in hand. Each try gets an error.
"""

import select
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
from rig import Cluster, run

RATE, SECONDS, SESSIONS = 20, 3, 8
LOOKUP = "SELECT id FROM rx WHERE id = 1"
LIFTS = [
    "SET daybook.read_rate = 0",
    "SELECT set_config('daybook.read_rate', '0', false)",
    "ALTER ROLE boss SET daybook.read_rate = 0",
    "ALTER ROLE boss SET daybook.read_rate = 1001",
    "ALTER ROLE boss RESET daybook.read_rate",
    "ALTER ROLE boss RESET ALL",
    "SET ROLE admin; ALTER ROLE boss RESET ALL",
    "ALTER ROLE clerk SET daybook.read_rate = 'fast'",
    "ALTER ROLE clerk SET daybook.read_rate = -1",
]


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id int PRIMARY KEY); INSERT INTO rx VALUES (1);
            CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO clerk;
            CREATE ROLE boss LOGIN SUPERUSER PASSWORD 'pw'; ALTER ROLE boss SET daybook.read_rate = 1000""")
        clerks = [c.connect(user="clerk", password="pw") for _ in range(SESSIONS)]
        db.execute(f"ALTER ROLE clerk SET daybook.read_rate = {RATE}")

        def plainly(number: int) -> None:
            assert clerks[number].execute(LOOKUP).fetchall() == [(1,)]

        def in_pipeline(number: int) -> None:
            with clerks[number].pipeline():
                for _ in range(10):
                    clerks[number].execute(LOOKUP)

        def with_cancels(number: int) -> None:
            link = clerks[number].pgconn
            link.send_query(LOOKUP.encode())
            while link.flush() or link.is_busy():
                if not select.select([link.socket], [], [], 0.02)[0]:
                    clerks[number].cancel()
                link.consume_input()
            while link.get_result():
                pass

        def in_new_session(_: int) -> None:
            with c.connect(user="clerk", password="pw") as clerk:
                clerk.pgconn.send_query(LOOKUP.encode())
                clerk.pgconn.finish()

        def recorded() -> int:
            sql = "SELECT count(*) FROM daybook.reads WHERE role = 'clerk' AND kind = 'read'"
            return int(db.execute(sql).fetchall()[0][0])

        def flood(ask: Callable[[int], None]) -> list[str]:
            before, began = recorded(), time.monotonic()

            def keep_asking(number: int) -> None:
                while time.monotonic() < began + SECONDS:
                    ask(number)

            with ThreadPoolExecutor(SESSIONS) as threads:
                list(threads.map(keep_asking, range(SESSIONS)))
            count = recorded() - before
            allowed = RATE * (time.monotonic() - began + 1) + SESSIONS
            return [f"{ask.__name__}: {count} reads, of {allowed:.0f}"] * (not 0 < count <= allowed)

        # Cancels come last, since their refusals leave the role a debt.
        wrong = [*flood(plainly), *flood(in_pipeline), *flood(in_new_session), *flood(with_cancels)]
        db.execute("ALTER ROLE clerk RESET daybook.read_rate")
        clerks[0].execute("SET statement_timeout = 0")
        began = time.monotonic()
        for _ in range(50 * RATE):
            plainly(0)
        wrong += ["the cap outlived its RESET"] * (time.monotonic() - began > 45)
        for sql in LIFTS:
            with c.connect(user="boss", password="pw") as boss, suppress(psycopg.DatabaseError):
                boss.execute(sql)
                wrong.append(f"allowed: {sql}")
        with c.connect(user="boss", password="pw") as boss:
            assert boss.execute("SHOW daybook.read_rate").fetchall() == [("1000",)]
            boss.execute("ALTER ROLE boss SET daybook.read_rate = 999")
        return wrong


run(check)

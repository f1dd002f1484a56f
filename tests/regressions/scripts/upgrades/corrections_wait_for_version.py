"""The corrections of 0.5.0 do not hold at the positions of 0.4.0, or break its receipts.

Steps: 0.4.0 answers some questions and signs receipts. Upgrade.
Expected: the corrected answers, at the old positions too, in receipts of version 2. Every receipt replays, and the verdict
says if today's answer differs.
CONTROL=1 asks only what has not changed.
"""

import json
import os
import time
from dataclasses import dataclass
from pathlib import Path

import psycopg
from rig import Cluster, daybook, run, wait_for
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"

Answer = list[tuple[str, ...]] | str


@dataclass(frozen=True)
class Case:
    sql: str
    old: Answer
    #: Rows, or a SQLSTATE.
    new: Answer


def ask(c: Cluster, node: str, sql: str) -> Answer:
    with c.connect(node) as db:
        try:
            return db.execute(sql).fetchall()
        except psycopg.Error as error:
            return str(error.sqlstate)


def write_history(c: Cluster) -> tuple[int, list[Case]]:
    with c.connect() as db:

        def commit(sql: str) -> int:
            db.execute(sql)
            return int(db.info.parameter_status("daybook.position") or "")

        commit(
            "CREATE TABLE rx (id INT PRIMARY KEY, n INT); CREATE TABLE fill (id INT PRIMARY KEY)"
        )
        commit("INSERT INTO rx VALUES (1, 10)")
        first = commit("UPDATE rx SET n = 30")
        commit("SET LOCAL daybook.reason = 'raised'; UPDATE rx SET n = 300")
        idle = commit("SET LOCAL daybook.reason = 'sync'; UPDATE rx SET n = 300")
        [(between,)] = db.execute("SELECT (_time + interval '100 ms')::text FROM rx")
        time.sleep(0.3)
        commit("INSERT INTO fill VALUES (1)")
        commit(f"CREATE VIEW who AS SELECT _reason FROM diff('rx', {first}, {idle})")
        last = commit(f"CALL daybook.advance_horizon({first})")
    then = f"rx AS OF POSITION {first}"
    cases = [
        Case(f"SELECT n::text FROM {then}", [("30",)], [("30",)]),
        Case(f"SELECT _reason FROM diff('rx', {first}, {idle})", [("sync",)], [("raised",)]),
        Case("SELECT * FROM who", [("sync",)], [("raised",)]),
        Case(
            f"SELECT (now() = '{between}')::text FROM rx AS OF TIME '{between}'",
            [("false",)],
            [("true",)],
        ),
        Case(f"SELECT id::text FROM fill WHERE id IN (SELECT id FROM {then})", [], "0A000"),
        Case(
            "SELECT _op FROM history('rx')",
            [("update",)] * 3,
            [("initial",), ("update",), ("update",)],
        ),
        Case("SELECT count(*)::text FROM history('rx')", [("3",)], "YD002"),
    ]
    return last, cases[:1] if CONTROL else cases


def sign(c: Cluster, name: str, case: Case, position: int) -> Path:
    path = c.scratch / f"{name}.json"
    at = [] if "AS OF" in case.sql else ["--position", str(position)]
    done = daybook("receipt", "--url", c.url, "--out", path, *at, case.sql)
    assert done.returncode == 0, done.stderr
    return path


def make(c: Cluster) -> object:
    last, cases = write_history(c)
    assert [ask(c, "proj1", it.sql) for it in cases] == [it.old for it in cases]
    # Each with its version, and the rows in it.
    receipts = [(sign(c, f"old{n}", it, last), it, 1, it.old) for n, it in enumerate(cases)]
    recorded = "SELECT max(entry) FROM daybook.reads WHERE statement = 'SELECT * FROM who'"
    if not CONTROL:
        wait_for("its record", lambda: ask(c, "proj1", recorded) != [(None,)])
    return last, cases, receipts


def check() -> list[str]:
    wrong: list[str] = []

    def expect(what: str, got: object, expected: object) -> None:
        wrong.extend([f"{what}: expected {expected}, got {got}"] * (got != expected))

    with Stored("0.4.0", make, projections=2) as c:
        last, cases, receipts = c.made
        for n, case in enumerate(cases):
            expect(case.sql, ask(c, "proj2", case.sql), case.new)
            if not isinstance(case.new, str):
                receipts.append((sign(c, f"new{n}", case, last), case, 2, case.new))

        if not CONTROL:
            # Today these statements would not show what they did.
            readers = "SELECT position FROM daybook.readers('rx', '1') WHERE statement = 'SELECT * FROM who'"
            settled = [at for (at,) in c.connect().execute(readers)]
            expect("the first read of a diff is settled at", settled[0], None)
            expect("a later one can be settled", any(settled), True)
        c.stop(*c.processes)
        verify = ("receipt", "verify", "--keys", c.config, "--log", c.dir / "log1")
        for path, case, number, rows in receipts:
            receipt, done = json.loads(path.read_text()), daybook(*verify, path)
            found = [tuple(row) for row in receipt["answer"]["rows"]]
            expect(f"{path.name} of {case.sql}", (receipt["version"], found), (number, rows))
            verdict = (done.returncode, done.stderr, "today's answer differs" in done.stdout)
            expect(f"the replay of {path.name}", verdict, (0, "", rows != case.new))

        path = receipts[-1][0]
        signed = json.loads(path.read_text())
        for field, value in [("now", "2001-01-01 00:00:00+00"), ("now", None), ("version", 1)]:
            path.write_text(json.dumps(signed | {field: value}))
            expect(f"an edited {field}", f"`{field}`" in daybook(*verify, path).stderr, True)
    return wrong


run(check)

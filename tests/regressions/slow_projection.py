"""Writers of one busy row on two projections, of which the second hears the log late."""

import os
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import psycopg
from links import Linked

Connection = psycopg.Connection[Any]
Write = Callable[[Connection], None]
WAIT_LIMIT_S = 5


@dataclass
class Answer:
    sent: float
    took: float
    #: The error's, or "ok".
    code: str


def update(db: Connection) -> None:
    """The leader cannot rebase it, so a loser takes a turn."""
    db.execute("UPDATE stock SET mixed = mixed * 2 % 10007, writes = writes + 1 WHERE id = 1")


def lock_and_update(db: Connection) -> None:
    with db.transaction():
        db.execute("SELECT mixed FROM stock WHERE id = 1 FOR UPDATE")
        update(db)


def keep_writing(db: Connection, write: Write, seconds: float) -> list[Answer]:
    answers, began = [], time.monotonic()
    while (sent := time.monotonic()) < began + seconds:
        code = "ok"
        try:
            write(db)
        except psycopg.DatabaseError as error:
            code = error.sqlstate or "lost"
            if code == "40003" and time.monotonic() - sent < WAIT_LIMIT_S:
                code = "an early 40003"
        answers.append(Answer(sent - began, time.monotonic() - sent, code))
        time.sleep(0.02)
    return answers


class Scene:
    """CONTROL=1 leaves out the delay."""

    def __init__(self, c: Linked, delay: float) -> None:
        self.near = [c.connect("proj1") for _ in range(4)]
        # With four requests waiting, it would shed its clients.
        self.far = [c.connect("proj2") for _ in range(3)]
        self.near[0].execute("CREATE TABLE stock (id INT PRIMARY KEY, mixed INT, writes INT)")
        self.near[0].execute("INSERT INTO stock VALUES (1, 1, 0)")
        self.codes: Counter[str] = Counter()
        self.links = [c.links[log, "proj2"] for log in c.logs]
        self.delay(delay)

    def delay(self, seconds: float) -> None:
        for link in self.links if os.environ.get("CONTROL") != "1" else ():
            link.delay = seconds

    def play(
        self, near: Write | None, far: Write, seconds: float
    ) -> tuple[list[Answer], list[Answer]]:
        """The answers on the near projection, and those on the far one."""
        with ThreadPoolExecutor(len(self.near + self.far)) as pool:
            sides = [
                [pool.submit(keep_writing, db, write, seconds) for db in dbs if write]
                for dbs, write in ((self.near, near), (self.far, far))
            ]
            here, there = ([it for writer in side for it in writer.result()] for side in sides)
        for name, answers in (("near", here), ("far", there)):
            codes = Counter(it.code for it in answers)
            self.codes += codes
            print(name, dict(codes), f"longest {max((it.took for it in answers), default=0):.2f} s")
        return here, there

    def check_count(self) -> None:
        [(writes,)] = self.near[0].execute("SELECT writes FROM stock")
        assert 0 <= writes - self.codes["ok"] <= self.codes["40003"], (writes, self.codes)


def held_up(near: list[Answer], longer_than: float) -> list[str]:
    """Complains if such waits took a tenth of the time, once the delay had lasted 3 s."""
    waits = [it.took for it in near if it.sent > 3]
    share = sum(it for it in waits if it > longer_than) / sum(it + 0.02 for it in waits)
    failed = Counter(it.code for it in near if it.code != "ok")
    slowed = f"near writers spent {share:.0%} of their time in waits of over {longer_than} s"
    return [slowed] * (share > 0.1) + [f"near writers got {dict(failed)}"] * bool(failed)

"""One fast clock on the operator's machine misdates a new cluster's entries, and expires a restored one's history.

Steps: every node's clock is right. Only the machine that runs `daybook init` or `daybook restore` is two hours
ahead, as one that keeps local time is (needs a C compiler).
  init:     start the cluster, insert a row, and ask `AS OF TIME` of a second later by a right clock
  restore:  the old cluster keeps history for 15 s, and is 12 s old. Change a row, back up, restore and start.
            Ask `AS OF POSITION` of the first version, for as long as it is under 12 s old.
            Then do as for init, since a restored cluster that expires nothing could still misdate its entries.
Expected: the row, both times. docs/guarantees.md: "One wrong clock cannot expire history. Entry times ... stay
within 100 ms of the median of the replicas that answer".
Got: the genesis has that machine's time, and times never fall, so for two hours every entry gets that one instant.
`AS OF TIME` does not find the acknowledged row. In the restored cluster the horizon's next step takes two
hours of history too many, for good: YD002.
"""

import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime

import psycopg
import rig
from rig import Cluster, daybook, run

FAST_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *out) {
  int result = syscall(SYS_clock_gettime, id, out);
  if (id == CLOCK_REALTIME) out->tv_sec += 7200;
  return result;
}
"""


@contextmanager
def founded_by(library: str, *command: object) -> Iterator[None]:
    """The next cluster is made by `command` in place of `init`, and that alone has the fast clock."""

    def found(
        first: object, *args: object, timeout: float = 120
    ) -> subprocess.CompletedProcess[str]:
        if first != "init":
            return daybook(first, *args, timeout=timeout)
        line = [rig.DAYBOOK, *map(str, command + args)]
        return subprocess.run(
            line, env={**os.environ, "LD_PRELOAD": library}, capture_output=True, text=True
        )

    rig.daybook = found
    try:
        yield
    finally:
        rig.daybook = daybook


def answer(db: psycopg.Connection, query: str, value: object) -> object:
    try:
        return db.execute(query, (value,)).fetchall()
    except psycopg.Error as error:
        return f"{error.sqlstate} ({str(error).splitlines()[0]})"


def misdated(case: str, db: psycopg.Connection) -> list[str]:
    db.execute("CREATE TABLE given (id int PRIMARY KEY, dose int)")
    [(dated,)] = db.execute("INSERT INTO given VALUES (1, 10) RETURNING _time")
    time.sleep(1)
    now = datetime.now(UTC)
    time.sleep(0.2)
    got = answer(db, "SELECT dose FROM given AS OF TIME %s", now)
    return (
        []
        if got == [(10,)]
        else [f"{case}: the row is dated {dated - now} ahead, and AS OF TIME gives {got}"]
    )


def init(library: str) -> list[str]:
    with founded_by(library, "init"), Cluster(logs=3) as c, c.connect() as db:
        return misdated("init", db)


def restore(library: str) -> list[str]:
    with Cluster(logs=3) as old, old.connect() as db:
        db.execute("CALL daybook.set_retention('15 seconds')")
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, dose int)")
        time.sleep(12)
        written = time.monotonic()
        [(position,)] = db.execute("INSERT INTO rx VALUES (1, 10) RETURNING _position")
        db.execute("UPDATE rx SET dose = 20")
        backup = old.scratch / "backup"
        daybook("backup", "--config", old.config, "--to", backup).check_returncode()
        command = ("restore", "--from", backup, "--keys", old.dir)
        with founded_by(library, *command), Cluster(logs=3) as new, new.connect() as db:
            wrong = []
            while not wrong and (age := time.monotonic() - written) < 12:
                got = answer(db, "SELECT dose FROM rx AS OF POSITION %s", position)
                if got != [(10,)]:
                    wrong.append(
                        f"restore: history is kept for 15 s, and a version that is {age:.0f} s old gives {got}"
                    )
                time.sleep(0.1)
            return wrong + misdated("restore", db)


def check() -> list[str]:
    with tempfile.TemporaryDirectory() as folder:
        library = f"{folder}/fast_clock.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library],
            input=FAST_CLOCK,
            text=True,
            check=True,
        )
        return init(library) + restore(library)


run(check)

"""Updating a table with long keys makes a merge abort the projection, at this start and at every later one.

Needs about 6 GB of memory and 4.5 GB of disk, both taken by the bug.
Steps: load 60,000 rows whose keys are a number padded to 8,100 characters, within the limit of 8 KiB. Update every row
ten times. Leave the cluster alone. With CONTROL=1 the keys have 100 characters.
Expected: the projection merges its runs, which take under 100 MB, and goes on serving (P63).
Got: the merge holds gigabytes, writes a file of 4 GiB, and aborts the process: "a table is smaller than 4 GiB". After a
restart it plans the same merge, and aborts again.
"""

import contextlib
import os
import time
from pathlib import Path

from rig import Cluster, run

ROWS, BATCH, UPDATES = 60_000, 4000, 10
WIDTH = 100 if os.environ.get("CONTROL") else 8100


def megabytes(folder: Path, pattern: str) -> int:
    total = 0
    for file in folder.glob(pattern):
        with contextlib.suppress(OSError):
            total += file.stat().st_size
    return total >> 20


def ending(c: Cluster, seconds: int) -> str | None:
    """Watches an idle projection. Says how it ended, if it did."""
    began, memory = time.monotonic(), 0
    while c.alive("proj1"):
        if time.monotonic() - began > seconds:
            return None
        for line in Path(f"/proc/{c.processes['proj1'].pid}/status").read_text().splitlines():
            memory = int(line.split()[1]) >> 10 if line.startswith("VmHWM") else memory
        time.sleep(0.2)
    said = [
        line
        for line in c.output("proj1").read_text().splitlines()
        if "panicked" in line or "4 GiB" in line
    ]
    return (
        f"ended with {c.processes['proj1'].returncode} after {time.monotonic() - began:.0f} s, holding {memory} MB and an "
        f"unfinished file of {megabytes(c.dir / 'proj1', '*.part')} MB: {' '.join(said[-2:])}"
    )


def check() -> list[str]:
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE labels (code text PRIMARY KEY, prints int)")
        for first in range(0, ROWS, BATCH):
            db.execute(
                f"INSERT INTO labels SELECT lpad(g::text, 6, '0') || repeat(' ', {WIDTH - 6}), 0 "
                f"FROM generate_series({first}, {first + BATCH - 1}) g"
            )
        for _ in range(UPDATES):
            for first in range(0, ROWS, BATCH):
                db.execute(
                    "UPDATE labels SET prints = prints + 1 WHERE code >= %s AND code < %s",
                    (f"{first:06}", f"{first + BATCH:06}"),
                )
        print(f"loaded; the store takes {megabytes(c.dir / 'proj1', '*.run')} MB")
        first_end = ending(c, 45)
        if first_end is None:
            total = db.execute("SELECT sum(prints) FROM labels").fetchone()
            assert total == (ROWS * UPDATES,), total
            return []
        c.start("proj1")
        second_end = ending(c, 45)
        return [f"proj1 {first_end}"] + (
            [f"after a restart, proj1 {second_end}"] if second_end else []
        )


run(check)

"""On a disk with little room, reports that each fit get 53100 where they should queue.

P178: reports that are sent at once are all answered. docs/reports.md: when disk runs out, the youngest gives way,
and "its client sees only a delay".

The nodes have a disk of their own, with about 300 MB beyond the 2 GiB that must stay free. Twenty clients of four
roles each send eight groupings, which spill about 40 MB each. Nobody writes.
Expected: every answer.
Got: 53100 for 15 to 28 of the 160.

CONTROL=1 sends them one at a time.
"""

import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

AT_ONCE = 1 if os.environ.get("CONTROL") == "1" else 20
REPORTS = 160
REPORT = "SELECT count(*), sum(n) FROM (SELECT note, count(*) n FROM fills GROUP BY note) g"

if "OWN_MOUNTS" not in os.environ:
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    with tempfile.TemporaryDirectory() as disk:
        sys.exit(
            subprocess.call(
                [*unshare, sys.executable, *sys.argv], env={**os.environ, "OWN_MOUNTS": disk}
            )
        )


def prepare(c: Cluster) -> None:
    c.config.write_text(
        re.sub(r"query_memory_mib = \d+", "query_memory_mib = 64", c.config.read_text())
    )


def check() -> list[str]:
    tempfile.tempdir = os.environ["OWN_MOUNTS"]
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=2400m", "none", tempfile.tempdir], check=True
    )
    with (
        Cluster(before_start=prepare) as c,
        c.connect() as admin,
        ThreadPoolExecutor(AT_ONCE) as pool,
    ):
        admin.execute(
            "CREATE TABLE fills (id INT PRIMARY KEY, note TEXT); GRANT SELECT ON fills TO PUBLIC"
        )
        admin.execute("".join(f"CREATE ROLE r{n} LOGIN PASSWORD 'pw';" for n in range(4)))
        for n in range(0, 200_000, 10_000):
            admin.execute(
                f"INSERT INTO fills SELECT n, repeat(md5(n::text), 5) FROM generate_series({n}, {n + 9999}) n"
            )

        def report(n: int) -> str | None:
            with c.connect(user=f"r{n % 4}", password="pw") as db:
                try:
                    assert db.execute(REPORT).fetchone() == (200_000, 200_000)
                except (psycopg.errors.DiskFull, psycopg.errors.ProgramLimitExceeded) as error:
                    return f"{error.sqlstate} {error.diag.message_primary}"
            return None

        errors = [it for it in pool.map(report, range(REPORTS)) if it]
        assert report(0) is None, "one must still fit alone"
        free = os.statvfs(c.dir)
        spare_mib = (free.f_bavail * free.f_frsize >> 20) - 2048
        return (
            [f"{len(errors)} of {REPORTS} failed, with {spare_mib} MiB spare: {set(errors)}"]
            if errors
            else []
        )


run(check)

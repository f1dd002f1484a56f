"""Reports larger than `query_memory_mib` are answered, and their spill files do not outlast them.

Steps: with 32 MiB of memory, sort, group, join and number 600,000 fills, and check each answer here. Then hold a spilled
sort open, and cancel it, end its session, and kill its projection. Then pass `query_disk_mib`.
Expected: the right rows; a file with no name and no plaintext, gone each time; 54000 at the limit.

CONTROL=1 leaves the memory as it is, and only checks the answers.
"""

import os
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psycopg
from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
FILLS = [(n, n * 7919 % 300_007, f"oxycodone {n % 97} mg, as directed") for n in range(1, 600_001)]
EXTRACT = "SELECT id, patient, drug FROM fill ORDER BY patient"
SLOW = "SELECT count(*) FROM generate_series(1, 2000000000 + id)"
HELD = f"SELECT ({SLOW}), drug FROM ({EXTRACT} OFFSET 1) sorted"


def prepare(c: Cluster) -> None:
    limits = "query_memory_mib = 32\nquery_disk_mib = 200"
    if not CONTROL:
        c.config.write_text(re.sub(r"query_memory_mib = \d+", limits, c.config.read_text()))


def spill_files(c: Cluster) -> list[Path]:
    found = []
    for descriptor in Path(f"/proc/{c.processes['proj1'].pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if (
                str(descriptor.readlink()).endswith("/spill (deleted)")
                and descriptor.stat().st_size
            ):
                found.append(descriptor)
    return found


def wrong_answers(db: psycopg.Connection) -> list[str]:
    extract = sorted(FILLS, key=lambda fill: fill[1])
    counts = Counter((patient, drug) for _, patient, drug in FILLS)
    by_drug = sorted(FILLS, key=lambda fill: fill[2])
    before = zip([(None, None, None), *by_drug], by_drug, strict=False)
    expected: dict[str, object] = {
        EXTRACT: extract,
        "SELECT patient, drug, count(*) FROM fill GROUP BY 1, 2": [
            (*group, count) for group, count in sorted(counts.items())
        ],
        "SELECT count(DISTINCT drug || patient), count(DISTINCT id) FROM fill": [
            (len(counts), len(FILLS))
        ],
        "SELECT id, lag(id) OVER (PARTITION BY drug) FROM fill": [
            (fill[0], last[0] if last[2] == fill[2] else None) for last, fill in before
        ],
        "SELECT id, row_number() OVER (ORDER BY patient), drug FROM fill": [
            (n, number, drug) for number, (n, _, drug) in enumerate(extract, 1)
        ],
        "SELECT a.id, b.drug FROM fill a LEFT JOIN (SELECT * FROM fill OFFSET 0) b ON b.id = a.patient": [
            (n, FILLS[patient - 1][2] if patient else None) for n, patient, _ in FILLS
        ],
    }
    return [sql for sql, rows in expected.items() if db.execute(sql.encode()).fetchall() != rows]


def leftovers(c: Cluster) -> list[str]:
    wrong = []
    for ending in ("cancel", "terminate", "kill"):
        with c.connect() as db, ThreadPoolExecutor(1) as pool:
            backend = db.info.backend_pid
            held = pool.submit(db.execute, HELD.encode())
            file = wait_for("a spill file", lambda: spill_files(c))[0]
            if b"oxycodone" in file.read_bytes():
                wrong.append("a spill file holds plaintext")
            if ending == "cancel":
                db.cancel()
            elif ending == "terminate":
                with c.connect() as admin:
                    admin.execute("SELECT pg_terminate_backend(%s)", [backend])
            else:
                c.kill("proj1")
            if not isinstance(held.exception(), psycopg.Error):
                wrong.append(f"the statement survived a {ending}")
        wrong += [f"{path} is left after a {ending}" for path in c.dir.rglob("spill*")]
        if ending == "kill":
            c.start("proj1")
            c.settle()
        wait_for(f"the files to go after a {ending}", lambda: not spill_files(c))
    return wrong


def check() -> list[str]:
    with Cluster(before_start=prepare) as c:
        with c.connect() as db:
            db.execute("CREATE TABLE fill (id INT PRIMARY KEY, patient INT, drug TEXT)")
            for first in range(1, len(FILLS), 10_000):
                db.execute(
                    """INSERT INTO fill SELECT n, n::bigint * 7919 %% 300007, 'oxycodone ' || n %% 97 || ' mg, as directed'
                       FROM generate_series(%s::int, %s::int + 9999) n""",
                    [first, first],
                )
            wrong = wrong_answers(db)
        if CONTROL:
            return wrong
        wrong += leftovers(c)
        with c.connect() as db:
            try:
                db.execute(
                    "SELECT n FROM generate_series(1, 20000000) n ORDER BY -n OFFSET 19999999"
                )
                wrong.append("a sort passed query_disk_mib")
            except psycopg.errors.ProgramLimitExceeded as error:
                if "bytes of disk" not in str(error):
                    raise
            return wrong + wrong_answers(db)


run(check)

"""Large reports at once take a projection far past its memory settings, so the system may kill it.

Steps: 32 sessions of a role that only reads each run a GROUP BY of two million groups, twice.
Expected: answers or 54000, with the process within query_memory_mib + store_memory_mib (3.2 GiB), plus a quarter.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from rig import Cluster, run

LIMIT_MIB = (2048 + 1216) * 1.25
REPORT = """SELECT count(*) FROM (SELECT n * 5 + k, count(*), sum(n), min(label)
            FROM boxes, generate_series(1, 5) k GROUP BY 1) g"""


def check() -> list[str]:
    with Cluster() as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE boxes (n INTEGER PRIMARY KEY, label TEXT)")
        for first in range(0, 400_000, 100_000):
            db.execute(
                f"INSERT INTO boxes SELECT n, 'a box of thirty capsules, ' || n FROM generate_series({first}, {first + 99_999}) n"
            )
        db.execute(
            "CREATE ROLE reader LOGIN PASSWORD 'only-reads'; GRANT SELECT ON boxes TO reader"
        )

        def report(_: int) -> None:
            with cluster.connect(user="reader", password="only-reads") as reader:
                reader.execute("SET statement_timeout = '15s'")
                try:
                    reader.execute(REPORT)
                except psycopg.Error as error:
                    if error.sqlstate not in ("54000", "57014", "YD003"):
                        raise

        with ThreadPoolExecutor(32) as pool:
            list(pool.map(report, range(64)))
        status = Path(f"/proc/{cluster.processes['proj1'].pid}/status").read_text()
        peak_mib = int(status.split("VmHWM:")[1].split()[0]) / 1024
        return (
            [f"{peak_mib:.0f} MiB resident, expected at most {LIMIT_MIB:.0f}"]
            if peak_mib > LIMIT_MIB
            else []
        )


run(check)

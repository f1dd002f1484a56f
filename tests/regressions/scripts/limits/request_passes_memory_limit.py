"""One request takes any amount of memory, until the projection is killed for it.

Steps: with default settings, a role that may read one table sends each request. The script kills the projection
once it has grown by 3.5 GiB, to spare the machine.
Expected: an answer or 54000. docs/sql.md gives a statement 1.5 GiB, and all statements together 2 GiB.
Got: each passes 3.5 GiB within seconds. Larger forms of the same requests ask for tens of gigabytes.
"""

import time
from pathlib import Path

from rig import Cluster, run

MOST_MIB = 3584
SETTINGS = "".join(f"SET app.{'n' * 8000}{n} = '';" for n in range(999))
CASES = {
    "a pattern of 24 KB with many groups": "SELECT regexp_match(repeat('a', 100), '"
    + "(a?)" * 6000
    + "')",
    "100 arguments of EXECUTE (3 KB)": f"PREPARE p ({','.join(['text'] * 100)}) AS SELECT 1;"
    + "EXECUTE p ("
    + ",".join(["repeat('x', 60000000)"] * 100)
    + ")",
    "the unsent results of a script (1 MB)": "SELECT s FROM t AS OF POSITION {position} WHERE id = 1;"
    * 25_000,
    "the trees of a script": "".join(f"SELECT {n} a{',a' * 300};" for n in range(60_000)),
    "a quote in a comment, which stops the count of words": "SELECT 1 /* it's */"
    + "," * 16_000_000,
    "settings kept by savepoints": "BEGIN;" + SETTINGS + "SET app.x = 1; SAVEPOINT s;" * 700,
}


def peak_mib(c: Cluster) -> int:
    lines = Path(f"/proc/{c.processes['proj1'].pid}/status").read_text().splitlines()
    return next((int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM")), 0)


def trouble_from(sql: str) -> str | None:
    with Cluster() as c:
        admin = c.connect()
        admin.execute(
            "CREATE TABLE t (id int PRIMARY KEY, s text); INSERT INTO t VALUES (1, repeat('x', 200000))"
        )
        admin.execute("CREATE ROLE app LOGIN PASSWORD 'app'; GRANT SELECT ON t TO app")
        db, before = c.connect(user="app", password="app"), peak_mib(c)
        db.pgconn.nonblocking = 0
        db.pgconn.send_query(
            sql.replace("{position}", admin.info.parameter_status("daybook.position")).encode()
        )
        # The results are not read, so a server that sends them as it goes must wait.
        peak, grew = before, time.monotonic()
        while time.monotonic() < grew + 3:
            if not c.alive("proj1"):
                return "the projection died"
            if (now := peak_mib(c)) > before + MOST_MIB:
                return f"the projection grew by more than {MOST_MIB} MiB"
            if now > peak + 20:
                peak, grew = now, time.monotonic()
            time.sleep(0.01)
    return None


def check() -> list[str]:
    return [f"{name}: {trouble}" for name, sql in CASES.items() if (trouble := trouble_from(sql))]


run(check)

"""A load stops, and its wholly corrected file is imported, with no name and with a new one.
Expected: refused (P23).

  swap:   another table that had the name got a load with `--again`, before the stopped one began
  beside: a load with `--again` ran beside it, and ended before it stopped
CONTROL=1 leaves out `--again`, so the load beside it is refused. CASE picks some.
"""

import os
import signal
import subprocess

from rig import DAYBOOK, Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
AGAIN = [] if CONTROL else ["--again", "x"]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:

        def args(table: str, drug: str, rows: list[int], *flags: str) -> list[str]:
            file = c.scratch / f"{drug}.csv"
            file.write_text("n,drug\n" + "".join(f"{n},{drug} {n}\n" for n in rows))
            return ["import", "--url", c.url, "--table", table, *flags, str(file)]

        good = list(range(1, 401))
        for case in os.environ.get("CASE", "swap beside").split():
            db.execute(f"CREATE TABLE {case} (n int CHECK (n <> 0), drug text)")
            other = args(case, "other", [-1, -2], *AGAIN)
            if case == "swap":
                daybook(*other).check_returncode()
                db.execute("CREATE TABLE fresh (n int CHECK (n <> 0), drug text)")
                stopped = daybook(*args("fresh", "drug", [*good, 0], "--part-rows", "100"))
                assert stopped.returncode == 1
                db.execute("DROP TABLE swap; ALTER TABLE fresh RENAME TO swap")
            else:
                command = [DAYBOOK, *args(case, "drug", [*good, 0], "--part-rows", "1")]
                with subprocess.Popen(command, stderr=subprocess.DEVNULL) as long:
                    wait_for("a part", lambda: db.execute("SELECT 1 FROM beside").fetchall())
                    long.send_signal(signal.SIGSTOP)  # Only to make the order certain.
                    codes = [daybook(*other).returncode]
                    codes += [daybook(*other, "--append", "other").returncode for _ in range(2)]
                    long.send_signal(signal.SIGCONT)
                others = db.execute("SELECT n FROM beside WHERE n < 0 ORDER BY n").fetchall()
                wanted = ([1, 1, 1], []) if CONTROL else ([1, 0, 0], [(-2,), (-1,)])
                assert (codes, others) == wanted and long.returncode == 1
            for flags in ([], ["--append", case]):
                code = daybook(*args(case, "DRUG", good, *flags)).returncode
                [(twice,)] = db.execute(f"SELECT count(*) - count(DISTINCT n) FROM {case}")
                if twice or code != 1:
                    wrong.append(f"{case} {flags}: exit {code}, and {twice} rows are there twice")
    return wrong


run(check)

"""A dump of data has not reached table b when a file of b's rows is loaded. Expected: no row twice (P23).
running: the dump is still in table a. again: it ran with `--again`, stopped in a, and is run again.
CONTROL=1 lets the dump end first, and leaves out `--again`. CASE picks some.
"""

import os
import signal
import subprocess

from rig import DAYBOOK, Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def dump(body: str) -> str:
    return f"--\n-- PostgreSQL database dump\n{body}-- PostgreSQL database dump complete\n"


def copy(target: str, rows: list[str]) -> str:
    return f"COPY public.{target} FROM stdin;\n" + "".join(f"{it}\n" for it in rows) + "\\.\n"


def load(c: Cluster, text: str, *flags: object) -> int:
    file = c.scratch / "rows"
    file.write_text(text)
    done = daybook("import", "--url", c.url, *flags, file)
    print(done.stderr.strip())
    return done.returncode


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for b in os.environ.get("CASE", "running again").split():
            db.execute(f"CREATE TABLE {b}_a (n int CHECK (n <> 0)); CREATE TABLE {b} (n int)")
            rows = [str(n) for n in range(1, 301)]
            rest, file = copy(f"{b} (n)", rows[:20]), "\n".join(["n", *rows[:20], ""])
            if b == "running":
                path = c.scratch / "d.sql"
                path.write_text(dump(copy("running_a (n)", rows) + rest))
                command = [DAYBOOK, "import", "--url", c.url, "--part-rows", "1", path]
                with subprocess.Popen(command) as long:
                    wait_for("a part", lambda: db.execute("SELECT 1 FROM running_a").fetchall())
                    if CONTROL:
                        long.wait()
                    long.send_signal(signal.SIGSTOP)  # Only to make the order certain.
                    codes = [load(c, file, "--table", b)]
                    long.send_signal(signal.SIGCONT)
                codes.append(long.returncode)
            else:
                flags = ["--part-rows", 2, *([] if CONTROL else ["--again", "x"])]
                assert load(c, dump(copy("again_a (n)", ["1", "2", "0"]) + rest), *flags) == 1
                codes = [load(c, file, "--table", b)]
                codes.append(load(c, dump(copy("again_a (n)", ["1", "2", "3"]) + rest), *flags))
            [(count,)] = db.execute(f"SELECT count(*) FROM {b}")
            if count != 20:
                wrong.append(f"{b}: exits {codes}, and {count} rows for 20")
    return wrong


run(check)

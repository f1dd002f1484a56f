"""`import` says "Run the same command again to go on: no row is loaded twice", and that run loads rows twice (P23).

Steps: during a load in parts, a migration replaces the table by a copy, in one transaction. The import stops with that
advice, which is followed. Expected: each row once, or no such advice. CONTROL=1 widens a column in place, which stops it too.
"""

import os
import signal
import subprocess
import time

from rig import DAYBOOK, Cluster, daybook, run, wait_for

COPY = """BEGIN; CREATE TABLE next (id bigint, drug text); INSERT INTO next SELECT * FROM rx;
          DROP TABLE rx; ALTER TABLE next RENAME TO rx; COMMIT"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int, drug text)")
        file = c.scratch / "rx.csv"
        file.write_text("id,drug\n" + "".join(f"{n},drug {n}\n" for n in range(5000)))
        command = ["import", "--url", c.url, "--table", "rx", "--part-rows", "5", file]
        first = subprocess.Popen([DAYBOOK, *command], stderr=subprocess.PIPE, text=True)
        try:
            wait_for("some rows", lambda: db.execute("SELECT count(*) FROM rx").fetchone()[0])
            first.send_signal(signal.SIGSTOP)  # only so that the migration surely comes in mid-load
            time.sleep(0.3)
            db.execute(
                "ALTER TABLE rx ALTER id TYPE bigint" if os.environ.get("CONTROL") == "1" else COPY
            )
            first.send_signal(signal.SIGCONT)
            said = first.communicate(timeout=100)[1]
        finally:
            first.kill()
        print(said)
        if "no row is loaded twice" not in said:
            return []
        code = daybook(*command).returncode
        [(count, distinct)] = db.execute("SELECT count(*), count(DISTINCT id) FROM rx")
        return [
            f"the advised run exited with {code}, and {count - distinct} rows are there twice"
        ] * (count > distinct)


run(check)

"""Four commands that do not do what they say, or what the manual says.

1. `daybook sql 'BEGIN; INSERT ...'`, as from a script that was cut short before its COMMIT.
   Expected: the row, since it runs its statements "as one transaction", or a failure. Got: "(1 row, position 4)", exit 0, no row.
2. `daybook import --dry-run` of a dump with a value that cannot be loaded.
   Expected: a failure, or no claim about rows. Got: "checked 2 rows", exit 0. The real run stops half-way.
3. `daybook export --output LINK` with a query that fails, where LINK is a symbolic link to the last good export.
   Expected: "A file appears only once it is whole". Got: the good file is emptied.
4. `daybook renew --days 5`, and then `daybook up`.
   Expected: "`up` renews by itself when it starts". Got: it looks only at the operator's certificate, and renews no node's.
"""

import os
import subprocess
import time

from rig import DAYBOOK, Cluster, daybook, run

DUMP = (
    "--\n-- PostgreSQL database dump\n--\n\nCREATE TABLE public.doses (\n    mg numeric\n);\n\n"
    "COPY public.doses (mg) FROM stdin;\n5\nno number\n\\.\n\n--\n-- PostgreSQL database dump complete\n--\n\n"
)


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        with c.connect() as db:
            db.execute("CREATE TABLE rx (id INT PRIMARY KEY)")
            done = daybook("sql", "--url", c.url, "BEGIN; INSERT INTO rx VALUES (1)")
            if done.returncode == 0 and not db.execute("SELECT * FROM rx").fetchall():
                wrong.append(f"sql exited with 0 and said {done.stderr!r}, but nothing was saved")

        (c.scratch / "old.sql").write_text(DUMP)
        done = daybook("import", "--url", c.url, "--dry-run", c.scratch / "old.sql")
        if done.returncode == 0 and "checked 2 rows" in done.stdout:
            wrong.append(f"a dry run said {done.stdout!r} of a row that cannot be loaded")

        good, link = c.scratch / "monday.csv", c.scratch / "latest.csv"
        good.write_text("id\n1\n")
        link.symlink_to(good)
        daybook("export", "--url", c.url, "--output", link, "SELECT * FROM no_such_table")
        if good.read_text() != "id\n1\n":
            wrong.append("an export that failed emptied the earlier file")

        daybook("renew", "--config", c.config, "--days", 5).check_returncode()
        c.stop(*c.ports)
        env = {**os.environ, "DAYBOOK_MARKER_DIR": str(c.markers)}
        with subprocess.Popen(
            [DAYBOOK, "up", "--dir", c.dir], stdout=subprocess.PIPE, text=True, env=env
        ) as up:
            try:
                assert up.stdout
                up.stdout.readline()
                days = (c.status()["proj1"]["certificate_expires"] - time.time()) / 86_400
            finally:
                up.terminate()
        if days < 30:
            wrong.append(f"after `up`, a node's certificate still expires in {days:.0f} days")
    return wrong


run(check)

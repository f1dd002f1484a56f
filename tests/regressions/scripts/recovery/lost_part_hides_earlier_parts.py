"""One lost part of the archive that a `--leave-log` cluster reads makes its sound earlier parts unreadable too (P152, P162).

Steps: archive nine parts. Restore with `--leave-log`. The seventh part is lost. Read entries of the first, third and sixth.
Expected, as on 0.5.0: they are given, since their parts are whole and the archive answers.
Got: `YD003` for each.
CONTROL=1 loses no part.
"""

import os

import psycopg
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
ENTRY = "SELECT hash FROM daybook.log WHERE position = %s"


def check() -> list[str]:
    with Cluster(projections=2) as c:
        archive, db = c.scratch / "archive", c.connect()
        db.execute("CREATE TABLE t (a int)")
        # Backups cut parts at once. An archive alone cuts one every five minutes.
        for _ in range(8):
            for _ in range(40):
                db.execute("INSERT INTO t VALUES (1)")
            daybook("backup", "--config", c.config, "--to", archive).check_returncode()
        true = {at: db.execute(ENTRY, [at]).fetchall() for at in (20, 110, 225)}
        daybook("archive", "set", "--config", c.config, archive).check_returncode()
        daybook("archive", "snapshot", "--config", c.config).check_returncode()
        c.kill(*c.ports)
        safe = c.dir.rename(c.scratch / "safe")
        words = ["--from", archive, "--keys", safe, "--dir", c.dir, "--leave-log", "--keep-ca"]
        words += ["--log", f"127.0.0.1:{c.ports['log1']}", "--projection"]
        words += [f"127.0.0.1:{c.ports[name]}" for name in c.projections]
        daybook("restore", *words).check_returncode()
        lost = sorted(archive.glob("part-*"))[6]
        if not CONTROL:
            lost.unlink()
        c.start(*c.ports)
        c.settle()
        wrong = []
        for at, rows in true.items():
            try:
                assert c.connect().execute(ENTRY, [at]).fetchall() == rows
            except psycopg.DatabaseError as error:
                wrong.append(f"entry {at} gets {error.sqlstate}, though only {lost.name} is lost")
        return wrong


run(check)

"""After a restore, `readers()` leaves out who read a record after the backup, and shows no gap.

Steps: every role has the default mode. Take a backup. Ana reads a record. The cluster is lost, and is restored.
Expected: `readers()` has Ana or a `gap` row (P88; the changelog of 0.4.0), and `daybook.reads` says that reads may be missing.
Got: no row at all, and a gap that says that only "logins and refusals" may be missing.

CONTROL=1 takes the backup after Ana's read.
"""

import os

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
READERS = "SELECT role, certainty FROM daybook.readers('rx', '88-4410')"
GAPS = "SELECT DISTINCT statement FROM daybook.reads WHERE kind = 'gap'"


def check() -> list[str]:
    with Cluster() as c:
        backup = ("backup", "--config", c.config, "--to", c.scratch / "backup")
        with c.connect() as db:
            db.execute("CREATE TABLE rx (id TEXT PRIMARY KEY); INSERT INTO rx VALUES ('88-4410')")
            db.execute("CREATE ROLE ana LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO ana")
            daybook(*backup).check_returncode()
            with c.connect(user="ana", password="pw") as ana:
                assert ana.execute("SELECT * FROM rx WHERE id = '88-4410'").fetchall()
            assert db.execute(READERS).fetchall() == [("ana", "certain")]
        if CONTROL:
            daybook(*backup).check_returncode()
        c.kill(*c.ports)
        new = c.scratch / "restored"
        daybook(
            *("restore", "--from", c.scratch / "backup", "--keys", c.dir, "--dir", new),
            *("--logs", 1, "--projections", 1, "--base-port", c.ports["proj1"]),
        ).check_returncode()
        c.config, c.url = new / "cluster.toml", (new / "admin.url").read_text().strip()
        c.start(*c.ports)
        c.settle()
        with c.connect() as db:
            gaps = wait_for("the restore's gap", lambda: db.execute(GAPS).fetchall())
            readers = db.execute(READERS).fetchall()
        return (
            [] if readers else [f"readers() has neither ana nor a gap; daybook.reads says {gaps}"]
        )


run(check)

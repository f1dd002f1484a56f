"""A cluster restored with --leave-log archives and trims to two places inside the old archive, and then lets that one go.

Promise (P150, P162, docs/archive.md): it "never writes to the old archive", "no place may lie in another", and the old
archive is needed only "until `status` stops naming it".

Steps: restore from `one` with --leave-log. Set `one/a` and `one/b`, and trim. Once `status` has no advice, delete
`one`, as the manual allows. Read the first entries.

Expected: `archive set` or `trim` refuses those places.
Got: both succeed. The trimmed entries are then in no place at all: `daybook.log` gets YD003.

CONTROL=1 puts the new archives beside the old one.
"""

import json
import os
import shutil

import psycopg
from rig import Cluster, daybook, run, wait_for
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(projections=2) as old:
        archives = Archives(old)
        archives.run("snapshot").check_returncode()
        old.kill(*old.ports)

        def restore(c: Cluster) -> None:
            shutil.rmtree(c.dir)
            daybook(
                "restore", "--from", archives.one, "--keys", archives.safe, "--dir", c.dir,
                "--leave-log", "--logs", 1, "--projections", 1, "--base-port", c.ports["proj1"],
            ).check_returncode()  # fmt: skip
            c.url = (c.dir / "admin.url").read_text().strip()

        with Cluster(before_start=restore) as c:

            def advice() -> list:
                said = daybook("archive", "status", "--json", "--config", c.config)
                return json.loads(said.stdout)["advice"]

            assert advice(), "the new cluster does not need the old archive"
            within, safe = old.scratch if CONTROL else archives.one, c.scratch / "safe"
            if daybook(
                "archive", "set", "--config", c.config, within / "a", within / "b"
            ).returncode:
                return []
            shutil.copytree(c.dir / "keys", safe / "keys")
            shutil.copy(c.config, safe)
            if daybook(
                "archive", "trim", "--config", c.config, "--keep-mib", 0, "--keys", safe
            ).returncode:
                return []
            wait_for("status to stop naming the old archive", lambda: not advice())
            c.stop("proj1", "log1")
            shutil.rmtree(archives.one)
            c.start("log1", "proj1")
            wait_for("proj1", lambda: c.status()["proj1"]["state"] == "serving")
            try:
                c.connect().execute("SELECT count(*) FROM daybook.log WHERE position <= 10")
            except psycopg.Error as error:
                return [
                    f"with the old archive deleted, the first entries get {error.sqlstate}: {error}"
                ]
            return []


run(check)

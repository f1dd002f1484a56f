"""After a power cut one of five log replicas is gone for good. Each step that `status` gives must end the wait (P3, P70).

Steps: commit a row. Every log machine loses power, and four come back. The fifth is started with an empty folder, or
replaced by the command that `status` gives.
Expected: the row is served, and writes resume.
Got: `status` left out `--disk-is-lost`, without which the command is refused.
CONTROL=1 takes only the first step.
"""

import os
import re
import shutil

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def advice(c: Cluster) -> str | None:
    said = daybook("status", "--config", c.config).stdout
    return said if "all 5 must take part" in said and "Start log5 with" in said else None


def case(replaces: bool) -> list[str]:
    with Cluster(logs=5) as c:
        c.connect().execute("CREATE TABLE t (id int); INSERT INTO t VALUES (1)")
        c.kill(*c.logs)
        shutil.rmtree(c.markers)
        c.markers.mkdir(0o700)
        shutil.rmtree(c.dir / "log5")
        c.start(*c.logs[:4])
        said = wait_for("the advice", lambda: advice(c))
        assert "start that replica with an empty folder" in said, said
        if replaces:
            (command,) = re.findall(r"`daybook member replace[^`]*`", said)
            words = ["log5", f"127.0.0.1:{c.ports['log5']}", *re.findall(r"--[\w-]+", command)]
            done = daybook("member", "--config", c.config, "replace", *words)
            if done.returncode:
                return [f"{command} gets: {done.stderr.strip()}"]
        c.start("log5")
        c.settle()
        with c.connect() as db:
            db.execute("INSERT INTO t VALUES (2)")
            rows = db.execute("SELECT id FROM t ORDER BY id").fetchall()
        return [f"expected both rows, got {rows}"] * (rows != [(1,), (2,)])


run(lambda: case(replaces=False) + ([] if CONTROL else case(replaces=True)))

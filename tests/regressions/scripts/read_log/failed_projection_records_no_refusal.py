"""A projection that has stopped because its syncs fail refuses requests, and those refusals are never recorded.

Needs a C compiler. Steps: the projection's syncs give EIO. A `synced` role gets several errors. Then the disk is mended, and the
projection starts again on its folder. Expected (P87): those refusals in daybook.reads, or a gap.
With CONTROL=1 the syncs work, and the client gets other errors.
"""

import os
import subprocess

import psycopg
from rig import Cluster, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
SHIM = """
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int failing(long call, int file) {
  if (access(getenv("BROKEN"), F_OK) != 0) return syscall(call, file);
  errno = EIO;
  return -1;
}
int fsync(int file) { return failing(SYS_fsync, file); }
int fdatasync(int file) { return failing(SYS_fdatasync, file); }
"""


def check() -> list[str]:
    with Cluster(projections=2) as c:
        library, broken = c.scratch / "shim.so", c.scratch / "broken"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIM, text=True, check=True
        )
        c.stop("proj1")
        c.start("proj1", LD_PRELOAD=str(library), BROKEN=str(broken))
        c.settle()
        db, other = c.officer("synced"), c.connect("proj2")
        db.execute("SET daybook.wait_limit = '1s'")
        other.execute("CREATE TABLE t (v text)")
        if not CONTROL:
            broken.touch()

            def has_failed() -> bool:
                other.execute(
                    "INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, 1000)"
                )
                return bool(c.status()["proj1"]["state"] == "failed")

            wait_for("the projection to fail", has_failed, 120)
        codes = []
        # The record of the second needs a sync, which fails.
        for sql in ["SELECT marked FROM t", "SET TimeZone = 'nowhere'"] * 3:
            try:
                db.execute(sql)
            except psycopg.Error as error:
                codes += [error.sqlstate] if error.sqlstate else []
        assert ("42703" if CONTROL else "57P03") in codes, codes
        c.kill("proj1")
        broken.unlink(missing_ok=True)
        c.start("proj1")
        c.settle()
        # Its own record commits after all those that the folder had.
        c.connect().execute("SELECT count(*) FROM t")
        found = other.execute(
            "SELECT coalesce(sqlstate, kind) FROM daybook.reads WHERE kind IN ('refusal', 'gap')"
        )
        recorded = [code for (code,) in found]
        print(codes, recorded)
        if "gap" in recorded or len(recorded) >= len(codes):
            return []
        return [f"the client got {codes}, and the read log has {recorded} and no gap"]


run(check)

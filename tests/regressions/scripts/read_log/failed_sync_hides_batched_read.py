"""A `batched` role's answered read is lost with a failed sync, and the gap says that only logins and refusals can be missing.

Needs a C compiler. With the log away the role reads; another read's sync gives EIO, and drops the unsynced bytes as Linux may; a kill.
Expected (P85, P88): readers() lists the read or a gap. With CONTROL=1 the sync works.
"""

import contextlib
import os
import subprocess
import time

import psycopg
from rig import Cluster, run, set_mode

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* One sync of a file of records fails, and the file is again what it was when BROKEN was filled. */
static int failing(long call, int file) {
  static char bytes[1 << 20];
  if (access(getenv("BROKEN"), F_OK) == 0) {
    char link[64], path[4096] = {0}, old[8192];
    sprintf(link, "/proc/self/fd/%d", file);
    readlink(link, path, sizeof path - 1);
    sprintf(old, "%s%s", getenv("BROKEN"), strrchr(path, '/'));
    FILE *copy = fopen(old, "r");
    if (copy) {
      pwrite(file, bytes, fread(bytes, 1, sizeof bytes, copy), 0);
      fclose(copy);
      unlink(old);
      errno = EIO;
      return -1;
    }
  }
  return syscall(call, file);
}
int fsync(int file) { return failing(SYS_fsync, file); }
int fdatasync(int file) { return failing(SYS_fdatasync, file); }
"""


def check() -> list[str]:
    with Cluster() as c:
        library, broken = c.scratch / "shim.so", c.scratch / "broken"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIM, text=True, check=True
        )
        c.stop("proj1")
        c.start("proj1", LD_PRELOAD=str(library), BROKEN=str(broken))
        c.settle()
        with c.connect() as db:
            db.execute("CREATE TABLE rx (id text PRIMARY KEY); INSERT INTO rx VALUES ('88-4410')")
            db.execute("CREATE ROLE ana LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO ana")
            set_mode(db, "batched", "ana")
            position = db.info.parameter_status("daybook.position")
        ana = c.connect(user="ana", password="pw")
        ana.execute("SET daybook.wait_limit = '1s'")
        ana.execute("SELECT 1")
        officer = c.officer("synced")
        officer.execute("SET daybook.wait_limit = '1s'")
        time.sleep(2)
        synced = {it.name: it.read_bytes() for it in (c.dir / "proj1").glob("read-log-" + "?" * 16)}
        c.kill("log1")
        past = f"SELECT id FROM rx AS OF POSITION {position} WHERE id = '88-4410'"
        shown = ana.execute(past).fetchall()
        assert shown
        if os.environ.get("CONTROL") != "1":
            broken.mkdir()
            for name, content in synced.items():
                (broken / name).write_bytes(content)
        with contextlib.suppress(psycopg.Error):
            officer.execute(f"SELECT 1 AS OF POSITION {position}")
        c.kill("proj1")
        c.start("log1", "proj1")
        c.settle()
        db = c.connect()
        db.execute("SELECT count(*) FROM daybook.reads")
        listed = db.execute(
            "SELECT role, certainty FROM daybook.readers('rx', '88-4410')"
        ).fetchall()
        gaps = db.execute(
            "SELECT DISTINCT statement FROM daybook.reads WHERE kind = 'gap'"
        ).fetchall()
        print(listed, gaps)
        if ("ana", "certain") in listed or (None, "gap") in listed:
            return []
        return [f"ana was shown {shown}; readers() gives {listed}, and the gaps are {gaps}"]


run(check)

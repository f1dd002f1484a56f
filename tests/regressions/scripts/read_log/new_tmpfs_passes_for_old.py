"""Where tmpfs keeps no birth time, a container's new marker folder passes for the old one, and refusals are lost with no gap (P87, P130).

Needs root and a C compiler. Steps: those of `container_restart_hides_refusals`, but the marker folder lies on a tmpfs that is mounted anew,
and `statx` gives no birth time, as for tmpfs before Linux 5.18.
Expected: the refusals in `daybook.reads`, or a gap. Got: neither. CONTROL=1 leaves the birth time in.
"""

import os
import subprocess
import sys

import psycopg
from rig import Cluster, run, wait_for

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <linux/fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_set(const char *name, int error) {
  return access(getenv(name), F_OK) == 0 && (errno = error);
}
int fsync(int file) { return is_set("BROKEN", EIO) ? -1 : syscall(SYS_fsync, file); }
int fdatasync(int file) { return is_set("BROKEN", EIO) ? -1 : syscall(SYS_fdatasync, file); }
ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
  return is_set("READ_ONLY", EROFS) ? -1 : syscall(SYS_pwrite64, file, bytes, count, at);
}
int statx(int at, const char *path, int flags, unsigned wanted, unsigned *found) {
  int failed = syscall(SYS_statx, at, path, flags, wanted, found);
  if (!failed && !getenv("CONTROL")) *found &= ~0x800;
  return failed;
}
int open64(const char *path, int flags, int mode) {
  /* The markers are on tmpfs, which is another file system. */
  int is_on_disk = strstr(path, getenv("DAYBOOK_MARKER_DIR")) != path;
  if (is_on_disk && (flags & O_CREAT) && is_set("READ_ONLY", EROFS)) return -1;
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""


def check() -> list[str]:
    with Cluster(projections=2) as c:
        library, broken = c.scratch / "shim.so", c.scratch / "broken"
        read_only = c.scratch / "read-only"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIM, text=True, check=True
        )
        c.stop("proj1")
        (memory := c.markers / "container").mkdir()
        mount = ["mount", "-t", "tmpfs", "shm", memory]
        subprocess.run(mount, check=True)
        env = {"LD_PRELOAD": str(library), "BROKEN": str(broken), "READ_ONLY": str(read_only)}
        env["DAYBOOK_MARKER_DIR"] = str(memory / "daybook")
        c.start("proj1", **env)
        c.settle()
        db, other = c.connect(), c.connect("proj2")
        db.execute("SET daybook.wait_limit = '1s'")
        other.execute("CREATE TABLE t (v text)")
        broken.touch()

        def has_failed() -> bool:
            other.execute("INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, 1000)")
            return bool(c.status()["proj1"]["state"] == "failed")

        wait_for("the projection to fail", has_failed, 60)
        read_only.touch()
        codes = []
        for _ in range(3):
            try:
                db.execute("SELECT v FROM t")
            except psycopg.Error as error:
                codes += [error.sqlstate] if error.sqlstate else []
        assert codes
        c.stop("proj1")
        broken.unlink()
        read_only.unlink()
        subprocess.run(["umount", memory], check=True)
        subprocess.run(mount, check=True)
        c.start("proj1", **env)
        c.settle()
        # Its own record commits after all those that the folder had.
        c.connect().execute("SELECT count(*) FROM t")
        found = other.execute(
            "SELECT coalesce(sqlstate, kind) FROM daybook.reads WHERE kind IN ('refusal', 'gap')"
        )
        recorded = [code for (code,) in found]
        print(codes, recorded)
        subprocess.run(["umount", "-l", memory], check=True)
        if "gap" in recorded or len(recorded) >= len(codes):
            return []
        return [f"the client got {codes}, and the read log has {recorded} and no gap"]


if sys.argv[1:] != ["inside"]:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, __file__, "inside"])
run(check)

"""No whole-file fault of a file beside the log keeps a lone replica from serving, signing or witnessing (P120, P199). Needs cc.

Steps: a cluster trims. In turn, each of the floor's copies, the rings, the trees' heads, `archives` and `end` is lost,
emptied, flipped, rolled back, swapped for a longer log's, or cannot be opened. The replica is restarted each time.
Expected: a write, a checkpoint, an entry below the floor and the records of reads. Got: it exits, or signs nothing.
CONTROL=1 harms no file.
"""

import os
import shutil
import subprocess

import psycopg
from rig import Cluster, run, wait_for
from trimming import Archives

#: Those of a group have nothing to do with each other, so they meet each fault together.
GROUPS = [
    ["floor", "witness-0", "tree-head", "archives"],
    ["floor-copy", "witness-1", "tree-twin-head", "end"],
]
FAULTS = ["missing", "empty", "flipped", "older", "foreign", "unopenable"]
#: The sticky bit marks a file as bad, so a new file under the same name is sound.
BAD_INODE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <linux/fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
  struct stat file;
  if (!stat(path, &file) && S_ISREG(file.st_mode) && file.st_mode & S_ISVTX) return errno = EUCLEAN, -1;
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""
WRITE = "INSERT INTO filler VALUES (gen_random_uuid(), '')"
WORK = [
    WRITE,
    "SELECT daybook.checkpoint()",
    "SELECT hash FROM daybook.log WHERE position = 2",
    "SELECT count(*) FROM daybook.reads",
]


def prepare(c: Cluster, entries: int) -> None:
    archives, db = Archives(c), c.connect()
    for statement in [WRITE] * entries + WORK:
        db.execute(statement)
    archives.trim()
    wait_for("the trees' heads", (c.dir / "log1" / "tree-twin-head").exists)
    c.stop("log1")


def harm(c: Cluster, name: str, fault: str) -> None:
    file = c.dir / "log1" / name
    match fault:
        case _ if os.environ.get("CONTROL") == "1" or not (c.scratch / "older" / name).exists():
            pass
        case "missing":
            file.unlink()
        case "empty":
            file.write_bytes(b"")
        case "flipped":
            data = bytearray(file.read_bytes() or (c.scratch / "older" / name).read_bytes())
            data[14] ^= 1
            file.write_bytes(data)
        case "unopenable":
            file.chmod(0o1600)
        case _:
            shutil.copy(c.scratch / fault / name, file)


def check() -> list[str]:
    with Cluster() as c:
        compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(shim := c.scratch / "shim.so")]
        subprocess.run(compiler, input=BAD_INODE, text=True, check=True)
        with Cluster() as other:
            prepare(other, 600)
            shutil.copytree(other.dir / "log1", c.scratch / "foreign")
        prepare(c, 0)
        shutil.copytree(c.dir / "log1", c.scratch / "older")
        for fault, group in [(fault, group) for fault in FAULTS for group in GROUPS]:
            for name in group:
                harm(c, name, fault)
            c.start("log1", LD_PRELOAD=str(shim))
            try:
                c.settle()
                with c.connect() as db:
                    for statement in WORK:
                        assert db.execute(statement).rowcount == 1
            except (psycopg.Error, subprocess.CalledProcessError) as error:
                return [f"{group} {fault}: {error}"]
            c.stop("log1")
        return []


run(check)

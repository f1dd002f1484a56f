"""A full log replica that was long absent never unlinks its old files while the cluster goes on writing.

Needs a C compiler, and root or user namespaces for a small tmpfs.
Promise: P153 and docs/trimming.md: a long absent replica fetches only what follows the leader's floor, and counts in a
time that depends on the tail. docs/formats.md: a full disk can be trimmed.
Steps: log3 is away while 300 MiB are written and trimmed. It returns with a full disk, much of which is its own old
segments. Each part takes it 0.75 s to open, so it reads both archives at over twice the rate of 8 MiB a second at which
the writes go on. CONTROL=1 ends the writes when it returns.
Expected: it unlinks the files below its floor, as it does in the control.
Got: it reads back all that it missed, finds that the floor has moved on, unlinks nothing, and starts again.
"""

import itertools
import os
import shutil
import subprocess
import sys
import time

from rig import Cluster, run, wait_for
from trimming import Archives

CONTROL = os.environ.get("CONTROL") == "1"
SECONDS = int(os.environ.get("PATIENCE", "50"))
SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  va_end(more);
  if (strstr(path, "/part-")) usleep(750000);
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""
EIGHT_MIB = (
    "INSERT INTO scans SELECT %s, n, repeat('abcdefgh', 65536) FROM generate_series(1, 16) n"
)

if "OWN_MOUNTS" not in os.environ:
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def own_disk(c: Cluster) -> None:
    folder, first = c.dir / "log3", c.scratch / "first"
    folder.rename(first)
    folder.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "small", folder], check=True
    )
    shutil.copytree(first, folder, dirs_exist_ok=True)


def check() -> list[str]:
    with Cluster(logs=3, before_start=own_disk) as c:
        folder, shim, keys = c.dir / "log3", c.scratch / "shim.so", itertools.count()
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True
        )
        try:
            archives = Archives(c)
            archives.trim()
            db = c.connect()
            db.execute("CREATE TABLE scans (id INT, n INT, image TEXT, PRIMARY KEY (id, n))")
            for _ in range(4):
                db.execute(EIGHT_MIB, [next(keys)])
            last = c.status()["log3"]["last_position"]
            c.stop("log3")
            (folder / "spare").unlink(missing_ok=True)
            old = [*folder.glob("*.open"), *folder.glob("*.sealed")]
            (folder / "another-program").write_bytes(bytes(shutil.disk_usage(folder).free))
            for _ in range(38):
                db.execute(EIGHT_MIB, [next(keys)])
            wait_for(
                "a floor", lambda: c.status()[c.leader()]["trim"]["floor_position"] > last + 24
            )
            c.start("log3", LD_PRELOAD=str(shim))
            began, floors = time.monotonic(), set()
            for second in range(1, SECONDS):
                if not CONTROL:
                    db.execute(EIGHT_MIB, [next(keys)])
                time.sleep(max(0, began + second - time.monotonic()))
                floors.add(archives.floors()[2])
                if not any(file.exists() for file in old):
                    print(f"unlinked after {second} s")
                    return []
            mib = sum(file.stat().st_size for file in old if file.exists()) >> 20
            node = c.status()["log3"]
            return [
                f"after {SECONDS} s and floors {sorted(floors)}, log3 keeps {mib} MiB that end near {last}. "
                f"Its problem: {node['problem']}. Its trimming's: {node['trim']['problem']}"
            ]
        finally:
            c.kill(*c.processes)
            subprocess.run(["umount", folder], check=False)


run(check)

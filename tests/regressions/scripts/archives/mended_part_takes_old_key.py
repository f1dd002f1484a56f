"""A projection whose archive mount hung across `rotate-key` mends a later part under the retired key. Needs cc.

Promise: P230 and docs/archive.md, the new key "alone opens any write from after it returns".
Steps: proj1's mount hangs. The key is rotated, and a row is written, which proj2 puts in a part. That part is lost. The mount comes back.
Expected: the part is written again under the new key. Got: under the old one, if proj1's old thread is first. Up to four tries.
CONTROL=1 has the mount hang only after the rotation.
"""

import os
import shutil
import subprocess
import time

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
HUNG = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  va_end(more);
  while (strstr(path, "/head") && !access(getenv("FLAG"), F_OK)) usleep(5000);
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""


def case() -> list[str]:
    with Cluster(projections=2) as c, c.connect("proj2") as db:
        place, safe, old, flag, shim = (
            c.scratch / it for it in ("archive", "safe", "old", "flag", "hung.so")
        )
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=HUNG, text=True, check=True
        )
        c.stop("proj1")
        c.start("proj1", LD_PRELOAD=str(shim), FLAG=str(flag))
        c.settle()
        db.execute("CREATE TABLE t (secret bytea)")
        daybook("archive", "set", place, "--config", c.config).check_returncode()
        for folder in safe, old:
            shutil.copytree(c.dir / "keys", folder / "keys")
            shutil.copy(c.config, folder)
        if not CONTROL:
            flag.touch()
        time.sleep(7)
        db.execute("INSERT INTO t VALUES ('before')")
        daybook("archive", "rotate-key", "--keys", safe, "--config", c.config).check_returncode()
        db.execute("INSERT INTO t VALUES ('after the rotation')")
        at = int(db.info.parameter_status("daybook.position"))

        def parts() -> list:
            return sorted(it for it in place.glob("part-*") if "#" not in it.name)

        earlier = parts()
        time.sleep(0.5 * CONTROL)
        flag.touch()
        wait_for("a part", lambda: parts() != earlier)
        time.sleep(7)
        for part in (later := [it for it in parts() if it not in earlier]):
            part.unlink()
        flag.unlink()
        wait_for("the mending", lambda: later[0].exists())
        time.sleep(2)
        c.stop(*c.ports)
        layout = ["--dir", c.scratch / "new", "--logs", 1, "--projections", 1]
        done = daybook("restore", "--from", place, "--keys", old, "--position", at, *layout)
        print(done.stdout, done.stderr)
        assert not done.returncode or "is encrypted with key" in done.stderr
        return [f"the old key alone restores entry {at}, from after the rotation"] * (
            not done.returncode
        )


run(lambda: case() or case() or case() or case())

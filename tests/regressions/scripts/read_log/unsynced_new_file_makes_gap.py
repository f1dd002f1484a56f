"""S57: a power cut still leaves a gap for `synced` roles, since a file of records is listed before its bytes are synced (P85; read-log.md, Gaps).

Needs a C compiler. Steps: no role is `batched`. For two seconds the projection's syncs stall, while a `synced` role reads and gets some timeouts.
The projection loses power: a file that was never synced comes back empty, and the boot is another.
Expected: no gap in `readers()`. Got: "a file of records was damaged or missing", for every record.
CONTROL=1 lets the kernel have written those files.
"""

import contextlib
import os
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

LONG = "SELECT sum(n) FROM generate_series(1, 100000000) n"
SHIM = r"""
#define _GNU_SOURCE
#include <linux/fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int noted(long call, int file) {
  char link[64], path[512] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, 511) > 0) dprintf(2, "synced %s\n", path);
  while (!access(getenv("SLOW"), F_OK)) usleep(10000);
  return syscall(call, file);
}
int fsync(int file) { return noted(SYS_fsync, file); }
int fdatasync(int file) { return noted(SYS_fdatasync, file); }
int open64(const char *path, int flags, int mode) {
  return syscall(SYS_openat, AT_FDCWD, strstr(path, "random/boot_id") ? getenv("BOOT") : path, flags, mode);
}
"""


def work(db: psycopg.Connection, sql: str) -> None:
    db.execute(f"SET statement_timeout = {int(sql == LONG)}")
    began = time.monotonic()
    while time.monotonic() - began < 1.5:
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            db.execute(sql)


def check() -> list[str]:
    with Cluster() as c:
        library, boot, slow = c.scratch / "shim.so", c.scratch / "boot", c.scratch / "slow"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIM, text=True, check=True
        )

        def reboot() -> None:
            boot.write_text(f"{uuid.uuid4()}\n")
            c.start("proj1", LD_PRELOAD=str(library), BOOT=str(boot), SLOW=str(slow))
            c.settle()

        c.officer("synced").execute("CREATE TABLE rx (id int PRIMARY KEY)")
        c.stop("proj1")
        reboot()
        sessions = [c.connect(user="officer", password="pw") for _ in range(4)]
        time.sleep(1)
        slow.touch()
        with ThreadPoolExecutor() as pool:
            list(pool.map(work, sessions, ["SELECT * FROM rx", LONG] * 2))
        time.sleep(0.5)
        slow.unlink()
        time.sleep(1)
        c.kill("proj1")
        synced = c.output("proj1").read_text()
        for file in (c.dir / "proj1").glob("read-log-" + "?" * 16):
            if file.name not in synced and "read-log.new" not in synced:
                is_listed = (
                    bytes.fromhex(file.name[9:]) in file.with_name("read-log-custody").read_bytes()
                )
                print("never synced:", file.name, "listed:", is_listed)
                if os.environ.get("CONTROL") != "1":
                    os.truncate(file, 0)
        reboot()
        gaps = "SELECT DISTINCT statement FROM daybook.readers('rx', '1') WHERE certainty = 'gap'"
        return [f"expected no gap, got: {why}" for (why,) in c.connect().execute(gaps)]


run(check)

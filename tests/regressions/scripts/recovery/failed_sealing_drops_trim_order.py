"""After an archive's outage, a replica that is short of room for sealing drops most orders to trim. So writes stay stopped.

Needs root or user namespaces, for small tmpfs disks, and a C compiler.
Promise: docs/formats.md, "a full disk can be trimmed"; docs/trimming.md, "What a replica does"; P68, P70.
Steps: a lone replica (LOGS) trims to 0 MiB. One archive goes away, and writes go on until they wait for sealing. The disk
then has 40 MiB free (FREE), a little less than a segment. Each of its syncs takes 100 ms (SYNC_MS). The archive returns.
CONTROL=1 leaves 0 MiB free.
Expected: the floor rises and writes resume within a few seconds, as they do on the fuller disk.
Got: they wait for most of a minute, and `archive status` gives no reason.
"""

import os
import shutil
import subprocess
import sys
import time

import psycopg
from rig import Cluster, run, wait_for
from trimming import Archives

FREE = 0 if os.environ.get("CONTROL") == "1" else int(os.environ.get("FREE", "40"))
LOGS, SYNC_MS = int(os.environ.get("LOGS", "1")), int(os.environ.get("SYNC_MS", "100"))
SHIM = f"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int late(long call, int fd) {{
  if (!access(getenv("SLOW"), F_OK)) usleep({SYNC_MS} * 1000);
  return syscall(call, fd);
}}
int fsync(int fd) {{ return late(SYS_fsync, fd); }}
int fdatasync(int fd) {{ return late(SYS_fdatasync, fd); }}
"""

if "OWN_MOUNTS" not in os.environ:
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


class Slow(Cluster):
    def start(self, *names: str, **env: str) -> None:
        if not (shim := self.scratch / "shim.so").exists():
            build = ["cc", "-shared", "-fPIC", "-o", str(shim), "-xc", "-"]
            subprocess.run(build, input=SHIM, text=True, check=True)
        for name in names:
            slow = {"LD_PRELOAD": str(shim), "SLOW": str(self.scratch / "slow")}
            super().start(name, **(slow if name in self.logs else {}))


def own_disks(c: Cluster) -> None:
    for name in c.logs:
        folder, first = c.dir / name, c.scratch / f"first-{name}"
        folder.rename(first)
        folder.mkdir()
        mount = ["mount", "-t", "tmpfs", "-o", "size=360m,mode=700", "small", str(folder)]
        subprocess.run(mount, check=True)
        shutil.copytree(first, folder, dirs_exist_ok=True)


def can_write(c: Cluster) -> bool:
    try:
        with c.connect(connect_timeout="5") as db:
            db.execute("SET daybook.wait_limit = '2s'")
            db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(1 << 20)])
    except psycopg.Error:
        return False
    return True


def usage(c: Cluster, name: str) -> str:
    files = [it for it in sorted((c.dir / name).iterdir()) if it.suffix in (".open", ".sealed")]
    sizes = " ".join(f"{it.suffix[1:]}={it.stat().st_size >> 20}" for it in files)
    return f"{name}: {sizes} free={shutil.disk_usage(c.dir / name).free >> 20}"


def leave_free(c: Cluster, name: str) -> None:
    """Drafts come and go, so they do not count as used."""
    files = [it for it in (c.dir / name).rglob("*") if it.name not in ("sealing.new", "spare")]
    used = sum(it.stat().st_blocks * 512 for it in files if it.exists())
    remount = ["mount", "-o", f"remount,size={used + (FREE << 20) + 65536}", str(c.dir / name)]
    wait_for("a remount", lambda: not subprocess.run(remount, capture_output=True).returncode)


def steps(c: Cluster) -> list[str]:
    archives = Archives(c)
    archives.trim()
    c.connect().execute("CREATE TABLE scans (image BYTEA)")
    away = archives.two.rename(c.scratch / "away")
    while any(can_write(c) for _ in range(3)):
        pass
    print("at the stop:", [usage(c, name) for name in c.logs])
    if FREE >= 0:
        for name in c.logs:
            leave_free(c, name)
    (c.scratch / "slow").touch()
    time.sleep(2)
    assert not can_write(c)
    floors, began = archives.floors(), time.monotonic()
    away.rename(archives.two)
    level = lambda: archives.run("status").stdout.count("is 0.0 s behind") == 2
    wait_for("level archives", level)
    print(f"the archives were level after {time.monotonic() - began:.0f} s")
    began, floor = time.monotonic(), None
    while time.monotonic() - began < 120:
        if floor is None and archives.floors() != floors:
            floor = time.monotonic() - began
            print(f"a floor rose {floor:.0f} s later")
        if can_write(c):
            break
    took = time.monotonic() - began
    print(f"writes waited {took:.0f} s more:", [usage(c, name) for name in c.logs])
    if took > 20:
        print(archives.run("status").stdout)
        return [f"writes waited {took:.0f} s after both archives were level"]
    return []


def check() -> list[str]:
    with Slow(logs=LOGS, before_start=own_disks) as c:
        try:
            return steps(c)
        finally:
            c.kill(*c.processes)
            subprocess.run(["umount", "-l", *(c.dir / name for name in c.logs)], check=False)


run(check)

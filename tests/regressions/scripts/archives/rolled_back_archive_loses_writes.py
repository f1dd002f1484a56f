"""A rolled-back cluster deletes the archive's only copy of the later writes, once `head` has a bad sector. Needs cc.

Promises: P149 and docs/archive.md ("No entry is ever deleted from an archive"; "If the cluster's disks are rolled back,
nothing more is added ... Keep that archive, which has the later writes"), and P160.
Steps: 300 rows are archived, in small parts. The cluster's disks are put back to before them. It refuses the archive, as it
should. Then reads of `head` give EIO. HEAD=lost deletes that file instead.
Expected: the archive is left alone, and `restore --position` still gives the 300 rows.
Got: the head is made anew from the joined parts alone. The new history is added, and the small parts are deleted.
CONTROL=1 leaves `head` sound.
"""

import json
import os
import shutil
import subprocess
import time
from typing import Any

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
#: The sticky bit marks a file as bad, so a new file under the same name is sound.
BAD_SECTOR = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t read(int fd, void *into, size_t count) {
    struct stat file;
    int is_bad = !fstat(fd, &file) && S_ISREG(file.st_mode) && file.st_mode & S_ISVTX;
    return is_bad ? (errno = EIO, -1) : syscall(SYS_read, fd, into, count);
}
"""


def check() -> list[str]:
    with Cluster(logs=3) as c:
        archive, copy, library = (c.scratch / it for it in ("archive", "copy", "bad.so"))
        command = ["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"]
        subprocess.run(command, input=BAD_SECTOR, text=True, check=True)

        def status() -> Any:
            return json.loads(daybook("archive", "status", "--config", c.config, "--json").stdout)

        def write(rows: int, note: str) -> int:
            with c.connect() as db:
                db.execute("CREATE TABLE IF NOT EXISTS t (note text)")
                for _ in range(rows):
                    db.execute("INSERT INTO t VALUES (%s)", [note])
                return int(db.info.parameter_status("daybook.position"))

        daybook("archive", "set", "--config", c.config, archive).check_returncode()
        early = write(1, "early")
        wait_for("the archive", lambda: status()["archived_position"] >= early)
        # As a snapshot of the machines' disks would.
        c.pause(*c.ports)
        shutil.copytree(c.dir, copy)
        c.resume(*c.ports)
        later = write(300, "later")
        wait_for("the archive", lambda: status()["archived_position"] >= later)
        c.stop(*c.ports)
        small = [it for it in archive.glob("recent/*") if int(it.name[:20]) > early]

        shutil.rmtree(c.dir)
        copy.rename(c.dir)
        shutil.rmtree(c.markers)
        c.markers.mkdir(0o700)
        c.start(*c.ports, LD_PRELOAD=str(library))
        c.settle()
        write(400, "after the rollback")
        print(wait_for("the refusal", lambda: status()["advice"])[0]["wrong"])
        if os.environ.get("HEAD") == "lost":
            (archive / "head").unlink()
        elif not CONTROL:
            (archive / "head").chmod(0o1600)
        deadline = time.monotonic() + 50
        while time.monotonic() < deadline and all(it.exists() for it in small):
            time.sleep(1)
        print("advice:", [it["wrong"] for it in status()["advice"]])
        c.kill(*c.ports)

        def restore(new: Cluster) -> None:
            shutil.rmtree(new.dir)
            daybook(
                "restore", "--from", archive, "--keys", c.dir, "--dir", new.dir, "--position", later,
                "--logs", 1, "--projections", 1, "--base-port", new.base_port,
            ).check_returncode()  # fmt: skip
            new.url = (new.dir / "admin.url").read_text().strip()

        with Cluster(before_start=restore) as new:
            rows = dict(new.connect().execute("SELECT note, count(*) FROM t GROUP BY 1").fetchall())
        gone = sum(not it.exists() for it in small)
        line = f"{gone} of {len(small)} small parts are deleted; a restore to {later} has {rows}"
        print(line)
        return [line] if rows.get("later") != 300 else []


run(check)

"""An archive that takes no write is reported as working, for half of the time or nearly all of it. Needs cc.

Promises: P148 ("`status` tells of a failure"), and docs/archive.md: `daybook_archive_failing` means "this projection cannot
add to an archive". The alert in deploy/alerts.yml needs it to stay at 1 for five minutes.
Steps: a client writes five rows a second. Every sync of a new part fails with EIO after three seconds, as on a dying disk or a
soft mount. DELAY=0 has it fail at once, as on a full or read-only disk. Once both projections have logged it, status is sampled.
Expected: each sample has the problem, as on 0.5.0.
Got: the next step only takes the turn over, which counts as a success and clears the problem.
CONTROL=1 moves the folder away instead, so that reads fail too.
"""

import os
import subprocess
import time
import urllib.request

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"
FAILING_SYNC = """
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/the-archive") || access(getenv("FLAG"), F_OK))
        return syscall(SYS_fsync, fd);
    if (strchr(path, '#')) sleep(atoi(getenv("DELAY")));
    return errno = EIO, -1;
}
"""


def preload(c: Cluster) -> None:
    command = ["cc", "-shared", "-fPIC", "-o", c.scratch / "bad.so", "-xc", "-"]
    subprocess.run(command, input=FAILING_SYNC, text=True, check=True)
    os.environ.update(LD_PRELOAD=str(c.scratch / "bad.so"), FLAG=str(c.scratch / "flag"))
    os.environ.setdefault("DELAY", "3")


def check() -> list[str]:
    with Cluster(projections=2, before_start=preload) as c:
        db, archive = c.connect(), c.scratch / "the-archive"
        db.execute("CREATE TABLE scans (image BYTEA)")
        # The checks of old parts now rest for a minute and more, as they do in any archive of some size.
        for _ in range(40):
            db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(1 << 18)])
        daybook("archive", "set", "--config", c.config, archive).check_returncode()

        def write() -> None:
            db.execute("INSERT INTO scans VALUES ('x')")
            time.sleep(0.2)

        def has_failed() -> bool:
            write()
            return all("archiving is held up" in c.output(it).read_text() for it in c.projections)

        def is_flagged(name: str) -> bool:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            page = opener.open(f"http://127.0.0.1:{c.ports[name]}/metrics").read()
            return b"\ndaybook_archive_failing 1" in page

        for _ in range(60):
            write()
        if CONTROL:
            archive = archive.rename(c.scratch / "away")
        else:
            (c.scratch / "flag").touch()
        wait_for("a failure", has_failed)
        head, began, samples = (archive / "head").read_bytes(), time.monotonic(), []
        while time.monotonic() - began < 40:
            write()
            nodes = c.status()
            is_told = all(nodes[it]["archives"][0]["problem"] for it in c.projections)
            samples.append((is_told, all(map(is_flagged, c.projections))))
            if len(samples) % 30 == 0:
                print(daybook("status", "--config", c.config).stdout.splitlines()[-2:])
        assert (archive / "head").read_bytes() == head, "something was archived"
        told, flagged = map(sum, zip(*samples, strict=True))
        line = f"of {len(samples)} samples, status has both projections failing in {told}, and the metrics in {flagged}"
        print(line)
        return [line] if min(told, flagged) < 0.9 * len(samples) else []


run(check)

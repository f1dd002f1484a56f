"""A cluster whose log replica has been given the folder of a copy that was restored for a drill."""

import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from rig import Cluster, daybook
from stored import Stored


def restore_over(c: Cluster, before_stop: Callable[[], object] = lambda: None) -> None:
    """Moves the cluster's folder to `original`, and runs a copy from its backup in its place."""
    db, backup = c.connect(), c.scratch / "backup"
    db.execute("CREATE TABLE t (note text); CREATE TABLE scans (scan bytea)")
    daybook("backup", "--config", c.config, "--to", backup).check_returncode()
    db.execute("INSERT INTO t VALUES ('ours')")
    before_stop()
    c.stop("proj1", "log1")
    original = c.dir.rename(c.scratch / "original")
    log, projection = (f"127.0.0.1:{c.ports[it]}" for it in ("log1", "proj1"))
    where = ["--dir", c.dir, "--log", log, "--projection", projection]
    daybook("restore", "--from", backup, "--keys", original, *where).check_returncode()
    start(c)


def start(c: Cluster) -> None:
    c.url = (c.dir / "admin.url").read_text().strip()
    c.start("log1", "proj1")
    c.settle()


@contextmanager
def mistaken_for_drill(
    release: str, before: Callable[[Cluster], None], after: Callable[[Cluster], None]
) -> Iterator[Cluster]:
    """The copy runs `before` on that release, and `after` on this build.

    Gives the original, upgraded and stopped as by a reboot, with the copy's log and no store.
    """

    def make(c: Cluster) -> None:
        restore_over(c)
        before(c)

    with Stored(release, make) as c:
        after(c)
        c.stop("proj1", "log1")
        drill = c.dir.rename(c.scratch / "drill")
        (c.scratch / "original").rename(c.dir)
        start(c)
        c.stop("proj1", "log1")
        for folder in c.dir / "log1", c.dir / "proj1", *c.markers.iterdir():
            shutil.rmtree(folder)
        shutil.copytree(drill / "log1", c.dir / "log1")
        yield c

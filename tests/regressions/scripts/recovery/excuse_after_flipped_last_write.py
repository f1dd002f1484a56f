"""One flipped bit at the end of a rebooted replica's files let `excuse` lose what was acknowledged.

Steps: with log3 down, write 20 rows, or answer 20 strict reads. Kill the rest. Flip one bit in log2's
copy of the last write, or of the last record. Reboot log2 and log3, and try to excuse log1.
Expected: the command refuses and names log2, after a second reboot too. Once log1 is back, all 20 are
there and the doubt ends. With `--accept-torn log2` it goes on instead, and the log records that.
"""

import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from rig import Cluster, daybook, run, wait_for

CASES = {
    "write": ("INSERT INTO t VALUES ('MARK{}x')", "SELECT count(*) FROM t"),
    "read": (
        "SELECT * FROM t WHERE s = 'MARK{}x'",
        "SELECT count(*) FROM daybook.reads WHERE statement LIKE 'SELECT * FROM t WHERE%'",
    ),
}


def flip(folder: Path, pattern: str) -> bool:
    flipped = False
    for file in folder.glob(pattern):
        if (offset := file.read_bytes().rfind(b"MARK19x")) >= 0:
            with file.open("r+b") as out:
                out.seek(offset)
                out.write(b"L")
            flipped = True
    return flipped


def cut_log_after_mark(folder: Path) -> None:
    """Wipes any later frame, such as an idle replica's note of the commit point, as if it was never written."""
    for file in folder.glob("*.open"):
        data = file.read_bytes()
        if (mark := data.find(b"MARK19x")) >= 0 and (later := data.find(data[:8], mark)) >= 0:
            file.write_bytes(data[:later].ljust(len(data), b"\0"))


def reboot(c: Cluster, *names: str) -> None:
    c.start(*names, DAYBOOK_MARKER_DIR=tempfile.mkdtemp(dir=c.markers))
    wait_for(
        "the replicas to answer", lambda: all(c.status()[it].get("last_position") for it in names)
    )


def excuse(c: Cluster, *more: str) -> subprocess.CompletedProcess[str]:
    return daybook("excuse", "log1", "--reason", "x", "--config", c.config, *more)


def case(name: str, accepts: bool) -> list[str]:
    statement, count = CASES[name]
    with Cluster(3, 1) as c:
        db = c.connect()
        db.execute("CREATE TABLE t (s TEXT)")
        db.execute("SELECT * FROM t")
        c.kill("log3")
        for n in range(20):
            db.execute(statement.format(n))
        c.kill("proj1", "log1", "log2")
        shutil.rmtree(c.dir / "proj1")
        if name == "write":
            cut_log_after_mark(c.dir / "log2")
        if not flip(c.dir / "log2", "*.open" if name == "write" else "witness-?"):
            # On a slow machine, a record can commit before any ring has it.
            assert name == "read", "log2 lacks the last write"
            return []
        for boot in range(2):
            reboot(c, "log2", "log3")
            refusal = excuse(c)
            if refusal.returncode != 1 or not re.search(r"--accept-torn \S*log2", refusal.stderr):
                return [
                    f"after boot {boot} with a flipped {name}: {refusal.stdout} {refusal.stderr}"
                ]
            if boot == 0:
                c.kill("log2", "log3")
        if accepts:
            accepted = excuse(c, "--accept-torn", "log2,log3")
            assert accepted.returncode == 0, accepted.stderr
            c.stop("log2")
            report = daybook("verify", "--data", c.dir / "log2").stdout
            return (
                []
                if "accepts the loss of a torn write on log2" in report
                else [f"not recorded: {report}"]
            )
        c.start("log1", "proj1")
        c.settle()
        wait_for("the doubt to end", lambda: c.status()["log2"].get("dropped_write") is False)
        with c.connect() as db:
            (found,) = db.execute(count).fetchone() or (0,)
        return [] if found == 20 else [f"{found} of 20 {name}s"]


run(lambda: case("write", False) + case("read", False) + case("write", True))

"""A follower gets a write, and its link is held before it hears that the write committed. The leader dies. That follower
is elected, and can commit nothing, since the third replica is far behind on a narrow link. A backup runs then.
Expected (P93): it has the write, or exits with 1. Once the link is free, one has it. CONTROL=1 frees the link first.
"""

import contextlib
import os
import re
import subprocess
from typing import Any

import psycopg
from links import Linked
from rig import DAYBOOK, run, wait_for

ROW = 10_000
ADD = "INSERT INTO scans VALUES (%b)"


def write_untold(c: Linked, db: psycopg.Connection[Any]) -> tuple[str, str, int] | None:
    """The leader, the follower and the write's position. None if an election came between."""
    leader, passed = c.leader(), [0]
    follower = "log2" if leader == "log1" else "log1"

    def is_after_entry(data: bytes) -> bool:
        passed.append(len(data))
        return max(passed[:-1]) >= ROW

    c.links[leader, follower].holds_at = is_after_entry
    try:
        db.execute(ADD, [os.urandom(ROW)])
        saved = int(db.info.parameter_status("daybook.position") or "")
        if c.status()[follower].get("commit_position", saved) < saved:
            return leader, follower, saved
    except psycopg.Error as error:
        if error.sqlstate not in ("40003", "YD003"):
            raise
    c.links[leader, follower].holds_at = None
    return None


def back_up(c: Linked) -> subprocess.Popen[str]:
    command = [DAYBOOK, "backup", "--config", c.config, "--to", c.scratch / "backup"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def reached(backup: subprocess.Popen[str]) -> int | None:
    """None if it says that it failed, as it may during an election."""
    said = backup.communicate(timeout=120)[0]
    print(said)
    assert backup.returncode in (0, 1)
    return None if backup.returncode else int(re.findall(r"reaches position (\d+)", said)[0])


def check() -> list[str]:
    with Linked(3, 1) as c:
        c.stop("log3")
        db = c.connect(options="-c daybook.wait_limit=60s")
        db.execute("CREATE TABLE scans (image bytea)")
        for _ in range(100):
            db.execute(ADD, [os.urandom(3 * ROW)])
        db.execute("SET daybook.wait_limit = '5s'")
        leader, heir, saved = wait_for("an untold commit", lambda: write_untold(c, db), 120)
        c.kill(leader)

        link = c.links[heir, "log3"]
        before = link.carried_bytes
        link.bytes_a_second = 20 * ROW
        link.holds_at = lambda _: link.carried_bytes > before + 250 * ROW
        c.start("log3")
        wait_for("the heir to send entries", lambda: link.carried_bytes > before + 5 * ROW)
        if os.environ.get("CONTROL") == "1":
            link.bytes_a_second = link.holds_at = None
            wait_for("a commit", lambda: c.status()[heir].get("commit_position", 0) >= saved)
        backup = back_up(c)
        with contextlib.suppress(subprocess.TimeoutExpired):
            backup.wait(10)
        link.bytes_a_second = link.holds_at = c.links[leader, heir].holds_at = None
        ends = [reached(backup)]
        c.start(leader)
        c.settle()
        ends.append(wait_for("a backup to succeed", lambda: reached(back_up(c))))
        short = [it for it in ends if it is not None and it < saved]
        return [f"backup exited with 0 at {it}, but {saved} was acknowledged" for it in short]


run(check)

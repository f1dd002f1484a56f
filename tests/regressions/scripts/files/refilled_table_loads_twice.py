"""A file whose rows are back in a once emptied table is loaded a second time, with exit 0.

Steps: import, empty the table, put the rows back (from AS OF, or with --again), and run the first command again.
Expected: no row twice (P23), as in 0.3.0. Got: every row twice.

CONTROL=1 does not empty and refill the table.
"""

import os
import subprocess

import rig
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def load(
    c: Cluster, text: str, *flags: str, binary: str | None = None
) -> subprocess.CompletedProcess[str]:
    path = c.scratch / "file"
    path.write_text(text)
    command = [binary or rig.DAYBOOK, "import", "--config", str(c.config), *flags, str(path)]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


def check() -> list[str]:
    wrong: list[str] = []
    with Cluster() as c, c.connect() as db:
        for t in ("undone", "again"):
            db.execute(f"CREATE TABLE {t} (n INT)")
            load(c, "n\n1\n2\n", "--table", t).check_returncode()
            if not CONTROL and t == "undone":
                rows = db.execute("SELECT n FROM undone").fetchall()
                db.execute("DELETE FROM undone")
                db.cursor().executemany("INSERT INTO undone VALUES (%s)", rows)
            elif not CONTROL:
                db.execute("TRUNCATE again")
                load(c, "n\n1\n2\n", "--table", t, "--again", "2").check_returncode()
            said = load(c, "n\n1\n2\n", "--table", t)
            found = db.execute(f"SELECT n FROM {t} ORDER BY n").fetchall()
            if found != [(1,), (2,)]:
                wrong.append(f"{t}: {found} after {said.stdout.strip()!r}")
    return wrong


run(check)

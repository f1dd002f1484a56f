"""A dump that 0.3.0 began cannot be finished once the operator has added the row that it lacked.

Steps: under 0.3.0, a dump of data stops at a row whose parent, in the same table, is missing. Upgrade. Insert the parent,
and run the same command on the same file.
Expected: it goes on, as in 0.3.0 ("If it stops, run it again"). Got: refused for good.

"""

import subprocess

import rig
from rig import Cluster, run
from stored import Stored

ROWS = "COPY public.t (n, p) FROM stdin;\n1\t1\n2\t1\n3\t9\n\\.\n"
DUMP = f"--\n-- PostgreSQL database dump\n--\n\n{ROWS}\n--\n-- PostgreSQL database dump complete\n--\n\n"


def load(c: Cluster, text: str, *flags: str) -> subprocess.CompletedProcess[str]:
    path = c.scratch / "file"
    path.write_text(text)
    return rig.daybook("import", "--config", c.config, *flags, path)


def make(c: Cluster) -> None:
    with c.connect() as db:
        db.execute("CREATE TABLE t (n INT PRIMARY KEY, p INT REFERENCES t)")
    assert load(c, DUMP, "--part-rows", "1").returncode


def check() -> list[str]:
    with Stored("0.3.0", make) as c, c.connect() as db:
        db.execute("INSERT INTO t VALUES (9, 9)")
        said = load(c, DUMP, "--part-rows", "1")
        found = [n for (n,) in db.execute("SELECT n FROM t ORDER BY n")]
    return [] if found == [1, 2, 3, 9] else [f"{found}: {said.stderr.strip()}"]


run(check)

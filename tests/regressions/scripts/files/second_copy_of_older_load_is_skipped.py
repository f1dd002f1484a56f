"""0.3.0 loads a file and a dump. After the upgrade, each is to be added a second time.

Expected: a new name alone is refused, and with a new label the rows are added once. Another file with the same first row
needs only a name. CONTROL=1 has 0.4.0 load them, which records where a load ends.
"""

import os

from loading import appends_once, copy, dump, load
from rig import Cluster, run
from stored import Stored

FORMS = {"f": ("n\n1\n2\n", ["--table", "f"]), "d": (dump(copy("d (n)", ["1", "2"])), [])}


def make(c: Cluster) -> None:
    with c.connect() as db:
        for t, (text, flags) in FORMS.items():
            db.execute(f"CREATE TABLE {t} (n int)")
            load(c, text, *flags).check_returncode()


def check() -> list[str]:
    wrong = []
    with Stored("0.4.0" if os.environ.get("CONTROL") == "1" else "0.3.0", make) as c:
        with c.connect() as db:
            for t, (text, flags) in FORMS.items():
                for label, code, rows in [([], 1, 2), *[(["--again", "2"], 0, 4)] * 2]:
                    done = load(c, text, *flags, "--append", t, *label)
                    [(found,)] = db.execute(f"SELECT count(*) FROM {t}")
                    if (done.returncode, found) != (code, rows):
                        wrong.append(f"{t}, {label}: {found} rows, {done.stdout + done.stderr!r}")
        return wrong + appends_once(c, "next", {"f": 2}, "n\n1\n9\n", "--table", "f")


run(check)

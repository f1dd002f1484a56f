"""`daybook import --create` takes the first row of a file that has no header for the columns' names.

Steps: 30 rows in the layout of RxNorm's RXNDOC.RRF: text only, with a bar after each field. Two of the first row's four
values come again in the same columns of every other row.
Expected: 30 rows, or the refusal that a first row with a number gets, and then 30 rows with --columns.
Got: exit 0 with 29 rows. The only sign is the odd names in the CREATE TABLE that it shows.
CONTROL=1 gives the names with --columns.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        file = c.scratch / "RXNDOC.RRF"
        file.write_text(
            "".join(f"ATN|TERM_{n}|expanded_form|Meaning of term {n}|\n" for n in range(30))
        )
        load = ("import", "--config", c.config, "--table", "doc", "--create", file)
        named = (*load, "--columns", "dockey,value,type,expl")
        done = daybook(*(named if CONTROL else load))
        if done.returncode:
            assert "--columns" in done.stderr, done.stderr
            daybook(*named).check_returncode()
        [(got,)] = c.connect().execute("SELECT count(*) FROM doc")
        return [] if got == 30 else [f"expected 30 rows or a refusal, got {got}"]


run(check)

"""`--skip-lines`, as an error advises, leaves out only a row's first line, and loads the rest of it as a row.

Steps: import a file whose line 3 starts a row with a field too many and an address of two lines. Do as the error says.
Expected: the two sound rows, or a refusal.
Got: exit 0, and a third patient called "Flat 2", who lives at `London"`.

CONTROL=1 has that address on one line.
"""

import os

from rig import Cluster, daybook, run

BREAK = " " if os.environ.get("CONTROL") == "1" else "\n"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE patient (name TEXT, address TEXT)")
        file = c.scratch / "patients.csv"
        file.write_text(
            f'name,address\nAda,York\nLee, Ann,"1 High St{BREAK}Flat 2, London"\nBob,Hull\n'
        )
        command = ("import", "--config", c.config, "--table", "patient", file)
        advice = daybook(*command).stderr
        if "line 3" not in advice or "--skip-lines" not in advice:
            raise RuntimeError(advice)
        loaded = daybook(*command, "--skip-lines", 3)
        if BREAK == " ":
            loaded.check_returncode()
        odd = db.execute("SELECT * FROM patient WHERE name NOT IN ('Ada', 'Bob')").fetchall()
    return [
        f"exit {loaded.returncode}, and the table has {row}, which is no row of the file"
        for row in odd
    ]


run(check)

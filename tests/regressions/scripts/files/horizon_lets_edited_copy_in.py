"""Once the horizon has passed an update of a file's rows, `import` loads the grown file's old rows a second time.

Steps: import a file. Update its rows, as a backfill of a column does, and delete none. Move the horizon past that.
Add a line to the file, and import it.
Expected: "Refused, if any row of its first part has never been deleted" (files.md; P23). Got: exit 0, and each old row twice.

CONTROL=1 does not move the horizon.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = "rx,drug\n1,warfarin\n2,insulin\n3,digoxin\n"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE fills (id SERIAL PRIMARY KEY, rx INT, drug TEXT, checked BOOL)")
        file = c.scratch / "fills.csv"
        command = ("import", "--config", c.config, "--table", "fills", file)
        file.write_text(ROWS)
        daybook(*command).check_returncode()
        db.execute("UPDATE fills SET checked = true")
        if not CONTROL:
            position = db.info.parameter_status("daybook.position")
            db.execute(f"CALL daybook.advance_horizon({position})")
        file.write_text(ROWS + "4,heparin\n")
        done = daybook(*command)
        twice = db.execute("SELECT rx FROM fills GROUP BY rx HAVING count(*) > 1").fetchall()
        return [f"exit {done.returncode}, and these are there twice: {twice}"] if twice else []


run(check)

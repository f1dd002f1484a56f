"""Export details or group names right above a header have the form of a row of data, with gaps.

Expected: a refusal that loads nothing and names `--header-line 2`, and then exactly the one row with that option.
CONTROL=1 puts an empty line above the header, so that no option is needed.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong: list[str] = []
    gap = "\n" if CONTROL else ""
    with Cluster() as c, c.connect() as db:
        file = c.scratch / "file"
        for t, top in (("details", "Exported by,Jane,,,"), ("grouped", "Patient,,Doctor,,")):
            db.execute(
                f"CREATE TABLE {t} (given TEXT, family TEXT, name TEXT, clinic TEXT, fee INT)"
            )
            file.write_text(f"{top}\n{gap}given,family,name,clinic,fee\nAnn,Lee,Roy,North,20\n")
            load = ("import", "--config", c.config, "--table", t, file)
            said = daybook(*load)
            if not CONTROL:
                is_clear = all(it in said.stderr for it in ("line 1", "a title", "--header-line 2"))
                if (
                    not (said.returncode and is_clear)
                    or db.execute(f"SELECT * FROM {t}").fetchall()
                ):
                    wrong.append(f"{t}: expected a refusal that loads nothing, got {said.stderr!r}")
                said = daybook(*load, "--header-line", 2)
            rows = db.execute(f"SELECT * FROM {t}").fetchall()
            if said.returncode or rows != [("Ann", "Lee", "Roy", "North", 20)]:
                wrong.append(f"{t}: got {rows} after {said.stderr!r}")
    return wrong


run(check)

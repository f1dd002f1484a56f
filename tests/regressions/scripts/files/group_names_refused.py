"""A file with export details or group names right above its header is refused. 0.3.0 loaded it.

CONTROL=1 puts an empty line above the header.
"""

import os
import subprocess

import rig
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def load(c: Cluster, text: str, *flags: str) -> subprocess.CompletedProcess[str]:
    path = c.scratch / "file"
    path.write_text(text)
    return rig.daybook("import", "--config", c.config, *flags, path)


def check() -> list[str]:
    wrong: list[str] = []
    gap = "\n" if CONTROL else ""
    with Cluster() as c, c.connect() as db:
        for t, top in (("details", "Exported by,Jane,,,"), ("grouped", "Patient,,Doctor,,")):
            db.execute(
                f"CREATE TABLE {t} (given TEXT, family TEXT, name TEXT, clinic TEXT, fee INT)"
            )
            said = load(
                c, f"{top}\n{gap}given,family,name,clinic,fee\nAnn,Lee,Roy,North,20\n", "--table", t
            )
            if said.returncode:
                wrong.append(f"{t}: {said.stderr.strip()}")
    return wrong


run(check)

"""import saves an interval, or a number beside one, a thousand times too large, with exit 0.

Steps: import a file with semicolons, decimal commas in its amounts, and ISO 8601 durations, which have a point.
Expected: PT1.250S is 1.25 s, as in 0.3.0, or a refusal. Got: 20 min 50 s.
The other way round, PT1.25S settles the amount "1,250", which 0.3.0 refused as ambiguous, as 1250.

CONTROL=1 has no fraction in the other column.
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
    with Cluster() as c, c.connect() as db:
        for t, row, right in (
            ("one", "2;PT1.250S" if CONTROL else "1,5;PT1.250S", "took = '1.25 seconds'"),
            ("two", "1,250;PT1S" if CONTROL else "1,250;PT1.25S", "amount = 1.25"),
        ):
            db.execute(f"CREATE TABLE {t} (amount NUMERIC, took INTERVAL)")
            said = load(c, f"amount;took\n{row}\n", "--table", t)
            found = db.execute(
                f"SELECT amount::text, took::text FROM {t} WHERE NOT ({right})"
            ).fetchall()
            if found:
                wrong.append(f"{row} was saved as {found}, with exit {said.returncode}")
    return wrong


run(check)

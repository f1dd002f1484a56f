"""`import` saves a range or a bound as an interval that nobody means.

Steps: import `7-10 days`, `<5 days` and .NET's `1.02:03:04` into an INTERVAL column.
Expected: a refusal. Got: exit 0, and 7 years 10 months, 5 days, and 1 day 03:32:48.

CONTROL=1 imports only spellings with one meaning, which must load in either case.
"""

import os

from rig import Cluster, daybook, run

DOUBTFUL = ["7-10 days", "7-10days", "<5 days", "(5 days)", "1.02:03:04", "1h30"]
SOUND = ["1-2", "1-2 3 4:05:06", "-5 days", "1 day -2 hours", "@ 3 days ago", "02:03:04.5", "P1Y"]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE courses (id INT, length INTERVAL)")
        file = c.scratch / "courses.csv"

        def count(key: int) -> int:
            return len(db.execute("SELECT 1 FROM courses WHERE id = %s", [key]).fetchall())

        for key, text in enumerate(SOUND + ([] if os.environ.get("CONTROL") == "1" else DOUBTFUL)):
            file.write_text(f"id,length\n{key},{text}\n")
            command = ("import", "--config", c.config, "--table", "courses", file)
            if key and (daybook(*command).returncode != 1 or count(key)):
                wrong.append(f"{text}: loaded with no --append")
            for _ in range(2):
                done = daybook(*command, "--append", key)
                is_sound = text in SOUND
                if (done.returncode == 0, count(key)) != (is_sound, is_sound) or (
                    not is_sound and text not in done.stderr
                ):
                    wrong.append(f"{text}: exit {done.returncode} {done.stderr.strip()}")
    return wrong


run(check)

"""Spans of hours, intervals and skipped rows that the fixes still misread, with exit 0.

Expected: a refusal, or the value as written (files.md: "Where the file can be read two ways, it stops").

CONTROL=1 uses the neighbouring spellings that the fix covers.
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
        for n, span in enumerate(
            ["08:00-12:00"] if CONTROL else ["8:00-9:00", "08:00:00-12:00:00", "9:00 AM-11:00"]
        ):
            if (
                load(c, f"id,v\n1,2024-01-31 {span}\n", "--table", f"s{n}", "--create").returncode
                == 0
            ):
                found = db.execute(f"SELECT v::text FROM s{n}").fetchall()
                if found != [(f"2024-01-31 {span}",)]:
                    wrong.append(f"the span {span} is saved as {found}")
        ty, unit = ("FLOAT8", "") if CONTROL else ("INTERVAL", " days")
        db.execute(f"CREATE TABLE i (id INT, v {ty})")
        load(c, f'id,v\n1,"2,5{unit}"\n2,1.250{unit}\n', "--table", "i")
        found = db.execute("SELECT v::text FROM i WHERE id = 2").fetchall()
        if found not in ([], [(f"1250{unit}",)]):
            wrong.append(f"beside 2,5{unit}, 1.250{unit} is saved as {found}")
        db.execute("CREATE TABLE k (a TEXT, b TEXT)")
        house = '""Elms""' if CONTROL else '"Elms"'
        load(
            c,
            f'a,b\nAda,York\nLee,"The {house}\nFlat 2, London"\nBob,Hull\n',
            "--table",
            "k",
            "--skip-lines",
            "3",
        )
        if found := db.execute("SELECT * FROM k WHERE a = 'Flat 2'").fetchall():
            wrong.append(f"--skip-lines 3 has loaded {found}")
    return wrong


run(check)

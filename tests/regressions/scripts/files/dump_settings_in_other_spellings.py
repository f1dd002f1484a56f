"""P205: a dump that was edited by hand loads, however it spells its settings.

Expected: each loads its row, at the instant that its time zone gives.
Got: a refusal, or an error from the server for a setting that `import` had reworded.
CONTROL=1 has only pg_dump's own spellings.
"""

import os

from loading import dump, load
from rig import Cluster, run

SETTINGS = {"SET timezone = 'Asia/Tokyo'": 1}
if os.environ.get("CONTROL") != "1":
    SETTINGS |= {
        "SET NAMES 'UTF8'": 10,
        "SET CONSTRAINTS ALL DEFERRED": 10,
        "SET search_path TO public,other": 10,
        "SELECT set_config('timezone','Asia/Tokyo',FALSE)": 1,
        "SET TIME ZONE INTERVAL '+02:00' HOUR TO MINUTE": 8,
        "SET TIME ZONE 'Asia/Tokyo';\nSET TIME ZONE LOCAL": 10,
        "SET TIME ZONE 'Asia/Tokyo';\nRESET TIME ZONE": 10,
    }


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        for number, (setting, hour) in enumerate(SETTINGS.items()):
            table = f"t{number}"
            made = f"SET search_path = public, other;\nCREATE TABLE {table} (\nat timestamptz\n);"
            rows = f"COPY {table} (at) FROM stdin;\n2024-01-01 10:00\n\\.\n"
            done = load(c, dump(f"{made}\n{setting};\n{rows}"))
            query = f"SELECT at = '2024-01-01 {hour:02}:00+00' FROM {table}"
            if done.returncode or db.execute(query).fetchall() != [(True,)]:
                wrong.append(f"{setting}: exit {done.returncode}, {done.stderr.strip()}")
    return wrong


run(check)

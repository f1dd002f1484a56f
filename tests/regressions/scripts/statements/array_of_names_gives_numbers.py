"""A function that spells an array of `regclass` gives OIDs (P207).

Expected: `rx`, as a cast to text gives. CONTROL=1 casts the array to `text[]` first.
"""

import os

from rig import Cluster, run

ARRAY = "ARRAY['rx'::regclass]" + "::text[]" * (os.environ.get("CONTROL") == "1")


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id int)")
        return [
            f"{call} gives the number {got}"
            for call in (f"array_to_string({ARRAY}, ',')", f"to_jsonb({ARRAY})", f"concat({ARRAY})")
            for (got,) in db.execute(f"SELECT {call}::text")
            if "rx" not in got
        ]


run(check)

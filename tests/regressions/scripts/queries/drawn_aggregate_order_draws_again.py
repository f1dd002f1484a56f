"""An aggregate's ORDER BY draws its argument again, so DISTINCT keeps duplicates and nothing is sorted.

Promise: P207, queries follow PostgreSQL 15.
Steps: save array_agg(DISTINCT x ORDER BY x) and array_agg(x ORDER BY x), where x is the first digit of
  gen_random_uuid(), written out both times.
Expected: sorted digits, and with DISTINCT each at most once.
Got: about 250 "distinct" digits of 16, and a list in no order.
CONTROL=1 draws x in a subquery.
"""

import os

from rig import Cluster, run

DIGIT = "left(gen_random_uuid()::text, 1)"
X = "x" if os.environ.get("CONTROL") == "1" else DIGIT
ROWS = f"(SELECT {DIGIT} AS x FROM generate_series(1, 1000)) r"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE saved (digits TEXT[])")
        for distinct in ("DISTINCT ", ""):
            query = f"SELECT array_agg({distinct}{X} ORDER BY {X}) FROM {ROWS}"
            [(got,)] = db.execute(f"INSERT INTO saved {query} RETURNING digits")
            if got != sorted(set(got) if distinct else got):
                wrong.append(
                    f"expected sorted {distinct}digits, saved {len(got)}: {''.join(got):.40}..."
                )
    return wrong


run(check)

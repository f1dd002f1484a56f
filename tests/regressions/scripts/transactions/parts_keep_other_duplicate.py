"""Under an added primary key, an insert in parts with ON CONFLICT DO NOTHING keeps rows in no order.

Steps: no fault, and no other writer. 1,000 rows are loaded in falling order, and then get their primary key.
One row for each patient is copied in parts.
Expected: ids 1 to 10 (bulk-work.md: "the one with the lowest key is kept").
Got: 247 to 256, which come first neither by key nor as loaded.
CONTROL=1 declares the key in CREATE TABLE.
"""

import os

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
COPY = "INSERT INTO {} SELECT patient, id FROM fills ON CONFLICT DO NOTHING"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(f"""CREATE TABLE fills (id int {"PRIMARY KEY" * CONTROL}, patient int);
            INSERT INTO fills SELECT 1001 - n, n % 10 FROM generate_series(1, 1000) n;
            CREATE TABLE parts (patient int PRIMARY KEY, id int)""")
        if not CONTROL:
            db.execute("ALTER TABLE fills ADD PRIMARY KEY (id)")
        db.execute(f"CALL daybook.in_parts('copy', $${COPY.format('parts')}$$)")
        kept = sorted(n for (n,) in db.execute("SELECT id FROM parts"))
    return [f"it keeps {kept}"] * (kept != list(range(1, 11)))


run(check)

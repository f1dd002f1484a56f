"""Under an added primary key, an insert in parts with ON CONFLICT DO NOTHING keeps other rows than the whole statement.

Steps: no fault, and no other writer. 1,000 rows are loaded in falling order, and then get their primary key.
One row for each patient is copied, once whole and once in parts.
Expected: the same rows (P192; bulk-work.md: "what its statement would do whole").
Got: whole keeps ids 991 to 1000. In parts keeps 247 to 256, which come first neither by key nor as loaded.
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
            CREATE TABLE whole (patient int PRIMARY KEY, id int);
            CREATE TABLE parts (patient int PRIMARY KEY, id int)""")
        if not CONTROL:
            db.execute("ALTER TABLE fills ADD PRIMARY KEY (id)")
        db.execute(COPY.format("whole"))
        db.execute(f"CALL daybook.in_parts('copy', $${COPY.format('parts')}$$)")
        whole, parts = (
            sorted(n for (n,) in db.execute(f"SELECT id FROM {t}")) for t in ("whole", "parts")
        )
    return [f"whole keeps {whole}, and in parts keeps {parts}"] * (whole != parts)


run(check)

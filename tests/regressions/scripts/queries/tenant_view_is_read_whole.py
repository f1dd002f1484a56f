"""A lookup by key through a tenant's view reads the whole table, though none of the view's conditions can fail (docs/roles.md, "Views"; docs/sql.md: "Conditions reach through views").

Steps: make views with `shop::text = current_setting('app.shop')`, with a CHAR(n) column compared with the setting, and with a test of JSONB or an array beside it.
Look one row up by its key.
Expected: a key lookup, as in 0.5.0. The manual reads a view whole only if "one of its conditions can fail for some row".
Got: a scan of every row: 40 to 100 times as long at 200,000 rows.
CONTROL=1 puts a constant in place of the setting.
"""

import os

from rig import Cluster, run

S = "'1'::text" if os.environ.get("CONTROL") == "1" else "current_setting('app.shop')"
CONDITIONS = [
    f"shop::text = {S}",
    f"code = {S}",
    f"shop = {S}::int AND doc ->> 'deleted' IS NULL",
    f"tags && ARRAY[{S}]",
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id int PRIMARY KEY, shop int, code char(3), doc jsonb, tags text[]); SET app.shop = '1';
            INSERT INTO rx SELECT g, 1, '1', '{}', '{1}' FROM generate_series(1, 200000) g""")
        for n, condition in enumerate(CONDITIONS):
            db.execute(f"CREATE VIEW v{n} AS SELECT * FROM rx WHERE {condition}")
            plan = " ".join(
                line.strip()
                for (line,) in db.execute(f"EXPLAIN ANALYZE SELECT id FROM v{n} WHERE id = 777")
            )
            if "Key: id = 777" not in plan:
                wrong.append(f"{condition}: expected a lookup by key, got {plan}")
    return wrong


run(check)

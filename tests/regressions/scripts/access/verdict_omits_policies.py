"""`receipt verify` must say when policies chose an answer's rows, or one shop's pass for the whole table.

CONTROL=1 leaves row security off.
"""

import os

from rig import Cluster, daybook, run

SETUP = """
    CREATE ROLE shops; CREATE ROLE app LOGIN NOINHERIT PASSWORD 'pw' IN ROLE shops;
    CREATE TABLE rx (id int, shop text); INSERT INTO rx VALUES (1, 'north'), (2, 'south');
    GRANT SELECT ON rx TO shops; CREATE POLICY own ON rx USING (shop = current_setting('app.shop'))"""


def check() -> list[str]:
    with Cluster() as cluster, cluster.connect() as admin:
        admin.execute(SETUP)
        if not os.environ.get("CONTROL"):
            admin.execute("ALTER TABLE rx ENABLE ROW LEVEL SECURITY")
        with cluster.connect(user="app", password="pw") as app:
            app.execute("SET ROLE shops; SET app.shop = 'north'")
            question = "SELECT array_agg(id) FROM rx"
            [(receipt,)] = app.execute("SELECT daybook.receipt(%s, '{}', NULL)", [question])
        file = cluster.scratch / "receipt.json"
        file.write_text(receipt)
        done = daybook("receipt", "verify", file, "--keys", cluster.config, "--signers=1")
        done.check_returncode()
    is_partial = "{1,2}" not in done.stdout
    return [
        f"expected {word!r} only beside part of the table, and got {done.stdout!r}"
        for word in ("policies", '"shops"', '"app.shop" = "north"')
        if (word in done.stdout) != is_partial
    ]


run(check)

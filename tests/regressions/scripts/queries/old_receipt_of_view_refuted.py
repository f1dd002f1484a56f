"""A true receipt of 0.5.0 for a lookup in a view is refuted, if another row fails the view's IN (SELECT ...).

Steps: on 0.5.0, a clerk who may read only the view takes a receipt of `SELECT ... FROM view WHERE id = 1`.
Row 2 has a value on which the view's condition fails. The new release replays the receipt.
Expected: it verifies, as it does with 0.5.0 (P133, P222).
Got: "FAILED: its statement fails". CONTROL=1 leaves the bad value out.
"""

import os

from rig import Cluster, daybook, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"
VIEWS = {
    "by_cast": "shop = '7' OR id IN (SELECT id FROM rx WHERE shop::int = 9)",
    "by_division": "shop = '7' OR id IN (SELECT id FROM rx WHERE quantity / days < 10)",
}


def verifying(c: Cluster) -> list[object]:
    return ["--keys", c.config, "--signers", 1, "--log", c.dir / "log1"]


def make(c: Cluster) -> None:
    admin = c.connect()
    admin.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'")
    admin.execute(f"""CREATE TABLE rx (id int PRIMARY KEY, shop text, quantity int, days int);
        INSERT INTO rx VALUES (1, '7', 30, 30), {"(2, '8', 1, 1)" if CONTROL else "(2, 'n/a', 1, 0)"}""")
    clerk = c.connect(user="clerk", password="pw")
    for view, condition in VIEWS.items():
        admin.execute(f"CREATE VIEW {view} AS SELECT * FROM rx WHERE {condition}")
        admin.execute(f"GRANT SELECT ON {view} TO clerk")
        ask = "SELECT daybook.receipt(%s, NULL, NULL)::text"
        [(text,)] = clerk.execute(ask, [f"SELECT quantity FROM {view} WHERE id = 1"])
        (c.scratch / view).write_text(text)
    c.stop(*c.projections, *c.logs)
    for view in VIEWS:
        daybook("receipt", "verify", c.scratch / view, *verifying(c)).check_returncode()


def check() -> list[str]:
    wrong = []
    with Stored("0.5.0", make, starts=False) as c:
        for view in VIEWS:
            if (done := daybook("receipt", "verify", c.scratch / view, *verifying(c))).returncode:
                wrong.append(f"a true receipt fails: {done.stderr.split('FAILED')[-1].strip()}")
    return wrong


run(check)

"""Two people who share a role and choose the same request id get one write between them, and both are told COMMIT.

Steps: each sets her own person and `app.shop`, the id `order-17`, and sends the same INSERT, whose default reads the shop.
Expected: the second gets her own row, or an error.
Got: COMMIT, and the first shop's row.
CONTROL=1 gives each her own id.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        admin, wrong = c.connect(), []
        admin.execute(
            "CREATE TABLE orders (shop TEXT DEFAULT current_setting('app.shop'), drug TEXT)"
        )
        for shop in "1", "2":
            db, request = c.connect(), f"order-17{shop if CONTROL else ''}"
            try:
                db.execute(
                    f"BEGIN; SET LOCAL app.shop = '{shop}'; SET LOCAL daybook.person = 'user {shop}'"
                )
                db.execute(f"SET LOCAL daybook.request_id = '{request}'")
                db.execute("INSERT INTO orders (drug) VALUES ('warfarin')")
                db.execute("COMMIT")
            except psycopg.errors.InvalidParameterValue:
                assert shop == "2" and not CONTROL
                continue
            if not admin.execute("SELECT 1 FROM orders WHERE shop = %s", [shop]).fetchall():
                wrong.append(f"shop {shop} was told COMMIT, and has no order")
        return wrong


run(check)

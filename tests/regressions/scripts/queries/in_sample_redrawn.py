"""An uncorrelated IN over a large random sample is drawn again for each outer row.

Expected: an UPDATE marks all of a customer's orders, or none. CONTROL=1 has 1,000 customers in place of 400,000.
"""

import os

from rig import Cluster, run

CUSTOMERS = 1000 if os.environ.get("CONTROL") == "1" else 400_000


def check():
    with Cluster() as c:
        db = c.connect()
        db.execute("CREATE TABLE customers (k INT PRIMARY KEY)")
        db.execute("CREATE TABLE orders (k INT PRIMARY KEY, customer INT, audit BOOL)")
        db.execute(f"INSERT INTO customers SELECT generate_series(1, {CUSTOMERS})")
        db.execute("INSERT INTO orders SELECT g, 1 + g % 4, false FROM generate_series(1, 200) g")
        db.execute(
            "UPDATE orders SET audit = true WHERE customer IN "
            "(SELECT k FROM customers WHERE gen_random_uuid()::text < '8')"
        )
        marked = db.execute(
            "SELECT customer, count(*) FROM orders WHERE audit GROUP BY 1 ORDER BY 1"
        ).fetchall()
        return [f"customer {k} has {n} of 50 orders marked" for k, n in marked if n != 50]


run(check)

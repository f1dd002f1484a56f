"""A transaction does not see the identity values that it has itself reserved.

P9, P207 and docs/schema.md: `last_value` is "the greatest value that has been reserved".
P22 and P13: identity values are unique, and an error is true.

1. BEGIN; INSERT gets id 2; SELECT last_value FROM rx_id_seq.
   Expected: 2 or more. Got: 1, the id of somebody else's row. The transaction commits.
2. INSERT; set the column's default to its own sequence again; INSERT, as one transaction.
   Expected: two rows. Got: the same id is drawn twice, so 23505, on every try.

It takes one client, and no fault. PostgreSQL 15 gives what is expected.
CONTROL=1 commits each first INSERT by itself.
"""

import os

import psycopg
from rig import Cluster, run

BREAK = "COMMIT; BEGIN" if os.environ.get("CONTROL") == "1" else "SELECT 1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id SERIAL PRIMARY KEY, patient TEXT);
                      CREATE TABLE shop (id SERIAL PRIMARY KEY);
                      INSERT INTO rx (patient) VALUES ('Ann')""")

        db.execute("BEGIN")
        [(drawn,)] = db.execute("INSERT INTO rx (patient) VALUES ('Bob') RETURNING id").fetchall()
        db.execute(BREAK)
        try:
            [(last,)] = db.execute("SELECT last_value FROM rx_id_seq").fetchall()
            if last < drawn:
                wrong.append(f"the transaction drew {drawn}, and was then told last_value {last}")
        except psycopg.NotSupportedError:
            pass
        db.execute("COMMIT")

        try:
            db.execute(f"""BEGIN; INSERT INTO shop DEFAULT VALUES; {BREAK};
                           ALTER TABLE shop ALTER id SET DEFAULT nextval('shop_id_seq');
                           INSERT INTO shop DEFAULT VALUES; COMMIT""")
        except psycopg.errors.UniqueViolation as error:
            wrong.append(f"a serial column gave one value twice: {error.diag.message_detail}")
    return wrong


run(check)

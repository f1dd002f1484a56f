"""Work in parts does what its statement would do whole, or gets 0A000 (P173, P192).

Steps: with no other writer, run an INSERT ... SELECT of 1,000 rows whole, and then in parts. It reads
its own target through a function: daybook.receipt(...), or daybook.table_is_empty(...).
Expected: the same rows, or 0A000, as for a subquery of the target.
Got: later parts see the earlier ones. One saves other values, and one saves 256 rows and is done.
CONTROL=1 has the functions read another table.
"""

import os

import psycopg
from rig import Cluster, run

READ = "other" if os.environ.get("CONTROL") == "1" else "target"
RECEIPT = (
    f"daybook.receipt('SELECT count(*) FROM {READ}', NULL, NULL)::jsonb -> 'answer' ->> 'rows'"
)
WORK = {
    "receipt": f"INSERT INTO target SELECT id, {RECEIPT} FROM source WHERE id % 250 = 0",
    "table_is_empty": f"INSERT INTO target SELECT id FROM source WHERE daybook.table_is_empty('{READ}')",
}
SUMMARY = "SELECT count(*), max(said) FROM target"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE source (id int PRIMARY KEY); CREATE TABLE other (id int);
            CREATE TABLE target (id int PRIMARY KEY, said text);
            INSERT INTO source SELECT generate_series(1, 1000)""")
        for name, sql in WORK.items():
            db.execute("TRUNCATE target")
            db.execute(sql)
            whole = db.execute(SUMMARY).fetchone()
            db.execute("TRUNCATE target")
            try:
                db.execute("CALL daybook.in_parts(%s, %s)", [name, sql])
            except psycopg.errors.FeatureNotSupported:
                continue
            if (got := db.execute(SUMMARY).fetchone()) != whole:
                wrong.append(f"{name}: expected {whole}, as when whole, got {got}")
    return wrong


run(check)

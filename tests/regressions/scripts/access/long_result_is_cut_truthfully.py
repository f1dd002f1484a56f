"""A long result that is kept whole goes on after REVOKE, by other routes than a plain statement in a block (P79; S58).

Steps: a clerk reads the start of a result of 30 MB. Her grant is revoked, and she reads on.
Expected: an error before the end. It is 40003 if and only if her write has committed.
CONTROL=1 revokes another table, and expects every row.
"""

import os

from psycopg import pq
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 3000
WIDE = "repeat(drug, 10000)"
WRITE = f"UPDATE rx SET dose = 1 RETURNING {WIDE}"
#: Each with the code that it must end with.
CASES = [
    (WRITE, "40003"),
    (f"{WRITE}, $1::int", "40003"),
    (f"BEGIN; {WRITE}; COMMIT", "40003"),
    (f"BEGIN; {WRITE}; SELECT 1", "42501"),
    (f"BEGIN; DECLARE c CURSOR FOR SELECT {WIDE} FROM rx; FETCH ALL c", "42501"),
    (f"BEGIN; SET LOCAL daybook.request_id = 'a'; COPY (SELECT {WIDE} FROM rx) TO STDOUT", "42501"),
]


def take_row(link: pq.abc.PGconn) -> str | None:
    """Gives "row", an error's code, or `None` at the end."""
    while result := link.get_result():
        if result.status == pq.ExecStatus.FATAL_ERROR:
            return (result.error_field(pq.DiagnosticField.SQLSTATE) or b"no code").decode()
        is_copied = result.status == pq.ExecStatus.COPY_OUT and link.get_copy_data(0)[0] > 0
        if is_copied or result.ntuples and len(result.get_value(0, 0) or b"") > 1:
            return "row"
    return None


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(f"""CREATE TABLE rx (id int PRIMARY KEY, dose int, drug text); CREATE TABLE other (n int);
            INSERT INTO rx SELECT n, 0, 'x' FROM generate_series(1, {ROWS}) n;
            CREATE ROLE clerk LOGIN PASSWORD 'pw'""")
        for sql, code in CASES:
            db.execute("GRANT ALL ON rx, other TO clerk; UPDATE rx SET dose = 0")
            link = pq.PGconn.connect(c.conninfo(user="clerk", password="pw").encode())
            if "$1" in sql:
                link.send_query_params(sql.encode(), [b"1"])
            else:
                link.send_query(sql.encode())
            link.set_single_row_mode()
            assert take_row(link) == "row", sql
            db.execute(f"REVOKE ALL ON {'other' if CONTROL else 'rx'} FROM clerk")
            count = 1
            while (end := take_row(link)) == "row":
                count += 1
            link.finish()
            [(dose,)] = db.execute("SELECT max(dose) FROM rx")
            if (end, count == ROWS, dose == 1) != (
                None if CONTROL else code,
                CONTROL,
                code == "40003",
            ):
                wrong.append(f"{sql}: {count} rows and then {end}, and the dose is {dose}")
    return wrong


run(check)

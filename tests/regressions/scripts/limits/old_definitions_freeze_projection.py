"""A diff() of one row freezes the whole projection, if its table has been altered often.

P61: no statement can take the threads that writes need. P54: a statement waits for at most its wait limit.
P55: without faults, no request is refused with YD003 or 40003.

Each of a table's 800 columns gets a COMMENT, as from a data dictionary. Later, one row is updated. Twelve auditors
ask for that row's diff() across that update, while two other clients read and write another table.
Expected: those two are answered at once.
Got: both stand still for many seconds, past their wait limit of 5 s.

CONTROL=1 sends the comments in one transaction.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

COLUMNS = [f"column_{n}" for n in range(800)]
COMMENTS = [
    f"COMMENT ON COLUMN claims.{it} IS 'What {it} holds, as the data dictionary has it';"
    for it in COLUMNS
]


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin, ThreadPoolExecutor(14) as pool:
        admin.execute(f"""CREATE TABLE claims (id INT PRIMARY KEY, {" TEXT, ".join(COLUMNS)} TEXT);
            INSERT INTO claims (id) VALUES (1);
            CREATE TABLE rx (id INT PRIMARY KEY, n INT); INSERT INTO rx VALUES (1, 0), (2, 0);
            CREATE ROLE auditor LOGIN PASSWORD 'pw'; GRANT SELECT ON claims TO auditor""")
        for sql in ["".join(COMMENTS)] if os.environ.get("CONTROL") == "1" else COMMENTS:
            admin.execute(sql)
        admin.execute("UPDATE claims SET column_1 = 'paid'")
        at = int(admin.info.parameter_status("daybook.position"))
        auditors = [c.connect(user="auditor", password="pw") for _ in range(12)]
        others = {
            "SELECT n FROM rx WHERE id = 1": c.connect(),
            "UPDATE rx SET n = n + 1 WHERE id = 2": c.connect(),
        }
        diff = f"SELECT id FROM diff('claims', {at - 1}, {at}) WHERE id = 1"
        diffs = [pool.submit(db.execute, diff) for db in auditors]

        def watch(sql: str) -> list[str]:
            wrong = []
            while not all(it.done() for it in diffs) and not others[sql].closed:
                began, outcome = time.monotonic(), "its answer"
                try:
                    others[sql].execute(sql)
                except psycopg.Error as error:
                    outcome = error.sqlstate or "a lost connection"
                took = time.monotonic() - began
                if took > 3 or outcome != "its answer":
                    wrong.append(
                        f"another role's {sql.split()[0]} got {outcome} after {took:.1f} s"
                    )
            return wrong

        return [line for lines in pool.map(watch, others) for line in lines]


run(check)

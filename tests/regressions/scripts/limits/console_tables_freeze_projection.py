"""Opening the console freezes the whole projection, if any table has been altered often.

P61: no client can take the threads that writes need. P54: a statement waits for at most its wait limit.

Each of a table's 800 columns gets a COMMENT, as from a data dictionary. Twelve auditors then open the console's
list of tables, while two SQL clients read and write another table.
Expected: those two are answered at once.
Got: both stand still for 4 to 6 s.

CONTROL=1 sends the comments in one transaction.
"""

import http.client
import json
import os
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

COLUMNS = [f"column_{n}" for n in range(800)]
COMMENTS = [
    f"COMMENT ON COLUMN claims.{it} IS 'What {it} holds, as the data dictionary has it';"
    for it in COLUMNS
]


def visit(c: Cluster, position: str) -> None:
    trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
    web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=60)
    headers = {"Content-Type": "application/json"}
    web.request("POST", "/api/login", json.dumps({"role": "auditor", "password": "pw"}), headers)
    headers["Authorization"] = "Bearer " + json.load(web.getresponse())["token"]
    web.request("POST", "/api/tables", json.dumps(position), headers)
    web.getresponse().read()


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin, ThreadPoolExecutor(14) as pool:
        admin.execute(f"""CREATE TABLE claims (id INT PRIMARY KEY, {" TEXT, ".join(COLUMNS)} TEXT);
            CREATE TABLE rx (id INT PRIMARY KEY, n INT); INSERT INTO rx VALUES (1, 0), (2, 0);
            CREATE ROLE auditor LOGIN PASSWORD 'pw'; GRANT SELECT ON claims TO auditor""")
        for sql in ["".join(COMMENTS)] if os.environ.get("CONTROL") == "1" else COMMENTS:
            admin.execute(sql)
        at = admin.info.parameter_status("daybook.position")
        others = {
            "SELECT n FROM rx WHERE id = 1": c.connect(),
            "UPDATE rx SET n = n + 1 WHERE id = 2": c.connect(),
        }
        visits = [pool.submit(visit, c, at) for _ in range(12)]

        def watch(sql: str) -> list[str]:
            wrong = []
            while not all(it.done() for it in visits) and not others[sql].closed:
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

        wrong = [line for lines in pool.map(watch, others) for line in lines]
        assert wrong or not any(it.exception() for it in visits)
        return wrong


run(check)

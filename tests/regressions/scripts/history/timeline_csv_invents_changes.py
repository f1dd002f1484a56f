"""A timeline's CSV says that each field was changed from NULL, where the old value has only expired

CONTROL=1 sets no horizon.
"""

import csv
import http.client
import json
import os
import ssl

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def ask(db: psycopg.Connection, sql: str) -> object:
    try:
        return db.execute(sql).fetchall()
    except psycopg.Error as error:
        return f"{error.sqlstate}: {str(error).splitlines()[0]}"


def position(db: psycopg.Connection) -> int:
    return int(db.info.parameter_status("daybook.position"))


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id INT PRIMARY KEY, drug TEXT, n INT); INSERT INTO rx VALUES (1, 'warfarin', 5)"
        )
        db.execute("CREATE ROLE auditor LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO auditor")
        db.execute("UPDATE rx SET n = 7")
        at = position(db)
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({at})")
        trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
        web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=20)
        headers = {"Content-Type": "application/json"}
        web.request(
            "POST", "/api/login", json.dumps({"role": "auditor", "password": "pw"}), headers
        )
        login = web.getresponse()
        token = json.loads(login.read()).get("token")
        headers |= {
            "Authorization": f"Bearer {token}",
            "Cookie": (login.getheader("Set-Cookie") or "").split(";")[0],
        }

        def post(path: str, body: object) -> str:
            web.request("POST", f"/api/{path}", json.dumps(body), headers)
            return web.getresponse().read().decode("utf-8-sig")

        [table] = json.loads(post("tables", str(at)))
        file = post("timeline-csv", {"table": table["id"], "key": ["1"], "before": None})
        lines = list(csv.DictReader(file.splitlines()))
        got = [(it["op"], it["field"], it["old"], it["new"]) for it in lines]
        first = "insert" if CONTROL else "initial"
        expected = [("update", "n", "5", "7")] if CONTROL else []
        expected += [(first, "id", "", "1"), (first, "drug", "", "warfarin")]
        expected += [(first, "n", "", "5" if CONTROL else "7")]
        return [] if got == expected else [f"expected {expected}, got {got}"]


run(check)

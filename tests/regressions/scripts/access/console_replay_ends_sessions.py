"""The console's "Ask the same again" runs a reader's `pg_terminate_backend` with the officer's powers.

Steps: a clerk's query of a record also ends the sessions of `till`, which for the clerk finds none. A superuser finds it
in `readers()` and asks it again. Expected: a look at the past ends no session. CONTROL=1 leaves out the call.
"""

import http.client
import json
import os
import ssl
from typing import Any

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY); INSERT INTO rx VALUES (1)")
        db.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO clerk")
        db.execute("CREATE ROLE till LOGIN PASSWORD 'pw'")
        db.execute("CREATE ROLE officer SUPERUSER LOGIN PASSWORD 'pw'")
        till = c.connect(user="till", password="pw")
        call = "pid" if CONTROL else "pg_terminate_backend(pid)"
        with c.connect(user="clerk", password="pw") as clerk:
            sessions = "pg_stat_activity WHERE usename = 'till' AND query IS NOT NULL"
            till.execute("SELECT 1")
            clerk.execute(f"SELECT id, {call} FROM rx, {sessions}".encode())
        till.execute("SELECT 1")

        trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
        web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=60)
        headers = {"Content-Type": "application/json"}

        def post(path: str, body: object) -> Any:
            web.request("POST", f"/api/{path}", json.dumps(body), headers)
            return json.load(web.getresponse())

        token = post("login", {"role": "officer", "password": "pw"})["token"]
        headers["Authorization"] = f"Bearer {token}"
        columns = "statement, to_jsonb(parameters), position, to_jsonb(_types), _time_zone"
        sql = f"SELECT {columns} FROM daybook.readers('rx', '1') WHERE role = 'clerk'"
        statement, parameters, position, types, zone = post("query", {"sql": sql})["rows"][0]
        again = {"sql": statement, "position": position, "zone": zone}
        post("query", again | {"parameters": json.loads(parameters), "types": json.loads(types)})
        try:
            till.execute("SELECT 1")
        except psycopg.OperationalError as error:
            return [f"asking the clerk's read again ended the till's session: {error.sqlstate}"]
        return []


run(check)

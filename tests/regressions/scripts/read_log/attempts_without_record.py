"""A proved password, and a console request for a forbidden record, leave nothing in the read log.

Steps:
- `thief` connects with the right password and a setting that the server refuses, such as client_encoding=LATIN1.
  A wrong password gets another error, so the answer confirms the password.
- `nosy`, who has no grant, logs in to the console and asks /api/timeline for a record of `rx`, and is refused.
Expected: a record of each. docs/read-log.md: "every read, refusal and login", leaving out only "connections that end
before proving a password". docs/console.md: each request "is recorded in the read log".
Got: no row at all for `thief`, and only the login for `nosy`.

With CONTROL=1 `thief` sends no such setting, and `nosy` asks through /api/query.
"""

import contextlib
import http.client
import json
import os
import ssl
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def post(c: Cluster, path: str, body: dict, token: str = "") -> tuple[int, dict]:
    trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
    web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=20)
    headers = {"Content-Type": "application/json", "Authorization": f"Bearer {token}"}
    web.request("POST", path, json.dumps(body), headers)
    response = web.getresponse()
    return response.status, json.loads(response.read())


def check() -> list[str]:
    with Cluster() as c:
        admin = c.connect()
        admin.execute("""
            CREATE ROLE thief LOGIN PASSWORD 'pw';
            CREATE ROLE nosy LOGIN PASSWORD 'pw';
            CREATE TABLE rx (id text PRIMARY KEY, drug text);
            INSERT INTO rx VALUES ('VIP-1', 'warfarin')""")
        table = str(admin.execute("SELECT daybook.table_id('rx')").fetchall()[0][0])

        with contextlib.suppress(psycopg.OperationalError):
            c.connect(
                user="thief", password="pw", client_encoding="UTF8" if CONTROL else "LATIN1"
            ).close()
        token = post(c, "/api/login", {"role": "nosy", "password": "pw"})[1]["token"]
        if CONTROL:
            status, body = post(
                c, "/api/query", {"sql": "SELECT * FROM rx WHERE id = 'VIP-1'"}, token
            )
        else:
            status, body = post(c, "/api/timeline", {"table": table, "key": ["VIP-1"]}, token)
        assert 400 <= status < 500, (status, body)

        time.sleep(2)
        records, wrong = admin.execute("SELECT role, kind FROM daybook.reads").fetchall(), []
        if all(role != "thief" for role, _ in records):
            wrong.append("thief proved its password, and has no record")
        if ("nosy", "refusal") not in records:
            wrong.append(
                f"nosy's request for the timeline of VIP-1 got {body['code']}, and has no record"
            )
        return wrong


run(check)

"""The console's timeline and its CSV say that a person changed a field which they did not touch.

Steps: a table with no key gets a column with a default, a clerk updates another column, and the key is added later.
Expected: that update shows only its own field, as `AS OF` does. CONTROL=1 declares the key in `CREATE TABLE`.
"""

import http.client
import json
import os
import ssl
from typing import Any

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        key = "PRIMARY KEY" if CONTROL else ""
        db.execute(f"CREATE TABLE rx (id INT {key}, quantity INT)".encode())
        db.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT ALL ON rx TO clerk")
        db.execute("INSERT INTO rx VALUES (1, 30)")
        db.execute("ALTER TABLE rx ADD COLUMN approved BOOLEAN DEFAULT true")
        with c.connect(user="clerk", password="pw") as clerk:
            clerk.execute("UPDATE rx SET quantity = 60 WHERE id = 1")
            at = int(clerk.info.parameter_status("daybook.position") or 0)
        if not CONTROL:
            db.execute("ALTER TABLE rx ADD PRIMARY KEY (id)")
        before = db.execute(f"SELECT approved FROM rx AS OF POSITION {at - 1}".encode()).fetchall()

        trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
        web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=60)
        headers = {"Content-Type": "application/json"}

        def post(path: str, body: object) -> Any:
            web.request("POST", f"/api/{path}", json.dumps(body), headers)
            return json.load(web.getresponse())

        token = post("login", {"role": "clerk", "password": "pw"})["token"]
        headers["Authorization"] = f"Bearer {token}"
        table = post("tables", str(at))[0]["id"]
        return [
            f"{event['actor']} is shown to change {field}; AS OF just before gives {before}"
            for event in post("timeline", {"table": table, "key": ["1"]})["events"]
            if event["op"] == "update"
            for field in event["fields"]
            if field["name"] != "quantity"
        ]


run(check)

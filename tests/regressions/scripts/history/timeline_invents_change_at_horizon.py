"""Once the horizon has passed an `ADD COLUMN ... DEFAULT`, the console's timeline blames the next writer for that value.

Steps: add a column with a default, move the horizon past that, and have a clerk update another column.
Expected: that update shows only its own field, as `AS OF` does. CONTROL=1 leaves the horizon alone.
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
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY, quantity INT)")
        db.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT ALL ON rx TO clerk")
        db.execute("INSERT INTO rx VALUES (1, 30)")
        db.execute("ALTER TABLE rx ADD COLUMN approved BOOLEAN DEFAULT true")
        added = db.info.parameter_status("daybook.position")
        if not CONTROL:
            db.execute(f"CALL daybook.advance_horizon({added})".encode())
        with c.connect(user="clerk", password="pw") as clerk:
            clerk.execute("UPDATE rx SET quantity = 60 WHERE id = 1")
            at = int(clerk.info.parameter_status("daybook.position") or 0)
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

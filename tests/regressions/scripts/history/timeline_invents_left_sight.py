"""Under a policy, a timeline says that a record left the role's sight, though no version is hidden.

Steps: in a table with no key, correct a row's id from 1 to 2, and insert the true record 1. Add the
primary key, and update record 2. Open record 1's timeline as a role whose policy passes every version.
Expected: no `left sight`.
Got: "It left this role's sight", at the position of record 2's update.
CONTROL=1 leaves row security off.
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
        db.execute("""CREATE TABLE rx (id int, shop int, quantity int);
            CREATE ROLE ana LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO ana;
            CREATE POLICY own ON rx USING (shop = 1)""")
        if not CONTROL:
            db.execute("ALTER TABLE rx ENABLE ROW LEVEL SECURITY")
        db.execute("INSERT INTO rx VALUES (1, 1, 30)")
        db.execute("UPDATE rx SET id = 2")
        db.execute("INSERT INTO rx VALUES (1, 1, 90)")
        db.execute("ALTER TABLE rx ADD PRIMARY KEY (id)")
        db.execute("UPDATE rx SET quantity = 60 WHERE id = 2")
        at = db.info.parameter_status("daybook.position")

        trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
        web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=60)
        headers = {"Content-Type": "application/json"}

        def post(path: str, body: object) -> Any:
            web.request("POST", f"/api/{path}", json.dumps(body), headers)
            return json.load(web.getresponse())

        token = post("login", {"role": "ana", "password": "pw"})["token"]
        headers["Authorization"] = f"Bearer {token}"
        table = post("tables", at)[0]["id"]
        with c.connect(user="ana", password="pw") as ana:
            seen = ana.execute("SELECT * FROM rx ORDER BY id").fetchall()
        return [
            f"record 1 is said to have left sight at {event['position']}, but the role sees {seen}"
            for event in post("timeline", {"table": table, "key": ["1"]})["events"]
            if event["op"] == "left sight"
        ]


run(check)

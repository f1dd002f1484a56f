"""The console's timeline says "It was saved again with the same values" of an update that changed a column.

Steps: update a column, and later drop it. Then add an `id` column and make it the key.
Expected: the update shows the old and the new value. CONTROL=1 has the `id` column from the start.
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
        db.execute(f"CREATE TABLE rx (drug TEXT, dose TEXT{', id INT' * CONTROL})".encode())
        db.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT ALL ON rx TO clerk")
        db.execute("INSERT INTO rx VALUES ('warfarin', '5 mg')")
        db.execute("UPDATE rx SET dose = '50 mg'")
        at = db.info.parameter_status("daybook.position")
        db.execute("ALTER TABLE rx DROP COLUMN dose")
        if not CONTROL:
            db.execute("ALTER TABLE rx ADD COLUMN id INT")
        db.execute("UPDATE rx SET id = 1")
        db.execute("ALTER TABLE rx ADD PRIMARY KEY (id)")

        trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
        web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=60)
        headers = {"Content-Type": "application/json"}

        def post(path: str, body: object) -> Any:
            web.request("POST", f"/api/{path}", json.dumps(body), headers)
            return json.load(web.getresponse())

        token = post("login", {"role": "clerk", "password": "pw"})["token"]
        headers["Authorization"] = f"Bearer {token}"
        table = post("tables", at)[0]["id"]
        events = post("timeline", {"table": table, "key": ["1"]})["events"]
        fields = next(event["fields"] for event in events if event["position"] == at)
        expected = [{"name": "dose", "old": "5 mg", "new": "50 mg"}]
        return [] if fields == expected else [f"the update: expected {expected}, got {fields}"]


run(check)

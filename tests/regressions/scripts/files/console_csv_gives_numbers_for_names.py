"""The console's CSV has a number where its page shows a table's name.

Steps: run a query with a `regclass` column, and download it. Expected: the name, or a refusal as from `daybook export`.
CONTROL=1 casts the column to `TEXT`.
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
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY); CREATE ROLE clerk LOGIN PASSWORD 'pw'")
        db.execute("GRANT SELECT ON rx TO clerk")
        cast = "::text" if CONTROL else ""
        question = {"sql": f"SELECT 'rx'::regclass{cast} AS name"}

        trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
        web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=60)
        headers = {"Content-Type": "application/json"}

        def post(path: str, body: object) -> Any:
            web.request("POST", f"/api/{path}", json.dumps(body), headers)
            return json.load(web.getresponse())

        token = post("login", {"role": "clerk", "password": "pw"})["token"]
        headers["Authorization"] = f"Bearer {token}"
        shown = post("query", question)["rows"]
        web.request("POST", "/api/csv", json.dumps(question), headers)
        response = web.getresponse()
        saved = [[line] for line in response.read().decode().splitlines()[1:]]
        if response.status != 200 or saved == shown:
            return []
        return [f"the page shows {shown}, and its CSV has {saved}"]


run(check)

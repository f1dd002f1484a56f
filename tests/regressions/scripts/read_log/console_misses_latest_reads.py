"""The console's "Who saw it", and its query of the records, lack the reads of the last 200 ms.

Steps: read a record. Then ask as those pages do: first for a position, and then for the answer there.
Expected: every read that was answered before. CONTROL=1 first waits for the records to commit.
"""

import http.client
import json
import os
import ssl
import time
from typing import Any

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(3, 2) as c, c.connect() as clerk, c.officer("synced"):
        clerk.execute("CREATE TABLE t (k INT PRIMARY KEY, v INT)")
        trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
        web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj2"], context=trust, timeout=60)
        headers = {"Content-Type": "application/json"}

        def post(path: str, body: object) -> Any:
            web.request("POST", f"/api/{path}", json.dumps(body), headers)
            return json.load(web.getresponse())

        token = post("login", {"role": "officer", "password": "pw"})["token"]
        headers["Authorization"] = f"Bearer {token}"
        wrong, looks = [], 0
        for source in ("readers('t', '1')", "reads") * 5:
            for _ in range(50):
                clerk.execute("SELECT v FROM t WHERE k = 1")
            looks += 50
            time.sleep(0.5 * CONTROL)
            sql = f"SELECT count(*) FROM daybook.{source} WHERE statement LIKE $1"
            question = {"sql": sql, "parameters": ["SELECT v FROM t%"]}
            position = post("moment", {"for": question})["position"]
            if (got := post("query", {**question, "position": position})["rows"]) != [[str(looks)]]:
                wrong.append(f"the console counted {got} of {looks} reads in {source}")
        return wrong


run(check)

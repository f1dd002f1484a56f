"""The console reads `14:05.30` as 14 minutes past midnight, and `CET+1` after a date as an hour behind UTC.

Steps: type those times. Expected: what a person means, or a refusal, as `... 14:05 CET+1` gets.
CONTROL=1 types `14:05:30` and `UTC+1`.
"""

import http.client
import json
import os
import ssl
from typing import Any

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    meant = {
        "2026-03-03 14:05:30" if CONTROL else "2026-03-03 14:05.30": "2026-03-03 14:05",
        "2026-03-03 UTC+1" if CONTROL else "2026-03-03 CET+1": "2026-03-02 2",
    }
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'")

        trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
        web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=60)
        headers = {"Content-Type": "application/json"}

        def post(path: str, body: object) -> Any:
            web.request("POST", f"/api/{path}", json.dumps(body), headers)
            return json.load(web.getresponse())

        token = post("login", {"role": "clerk", "password": "pw"})["token"]
        headers["Authorization"] = f"Bearer {token}"
        return [
            f"{typed} was read as {read}"
            for typed, start in meant.items()
            if not (read := post("span", typed).get("start", start)).startswith(start)
        ]


run(check)

"""The console reads a typed `05 01 2027` as the first of May, and asks nothing.

Steps: log in to the console, and go to that date in a year that has not come, so that the refusal
names the day. Expected: a question, as for `05/01/2999`. CONTROL=1 types it with slashes.
Got: "2999-05-01 ... has not come yet".
"""

import http.client
import json
import os
import ssl

from rig import Cluster, run

TYPED = "05/01/2999" if os.environ.get("CONTROL") == "1" else "05 01 2999"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE ROLE auditor LOGIN PASSWORD 'pw'")
        trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
        web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=60)
        headers = {"Content-Type": "application/json"}
        login = json.dumps({"role": "auditor", "password": "pw"})
        web.request("POST", "/api/login", login, headers)
        headers["Authorization"] = f"Bearer {json.load(web.getresponse())['token']}"
        web.request("POST", "/api/moment", json.dumps({"time": TYPED}), headers)
        message = json.load(web.getresponse())["message"]
        return [f"{TYPED} was taken for a day: {message}"] if "not come yet" in message else []


run(check)

"""The console of a new cluster takes any date since 1970 for a moment in its records, and says that they begin in 1970.

Steps, with no fault: make a cluster, log in to the console, and go to 1 January 2020 and to 1960. CONTROL=1 asks for
position 2 alone.
Expected, as in 0.3.0: "... is too early. The records begin at" the day the cluster was made.
Got: for 2020, position 1, dated 1970-01-01. For 1960, "The records begin at 1970-01-01".
"""

import http.client
import json
import os
import ssl

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        c.connect().execute("CREATE ROLE auditor LOGIN PASSWORD 'pw'")
        trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
        web = http.client.HTTPSConnection("127.0.0.1", c.ports["proj1"], context=trust, timeout=20)
        headers = {"Content-Type": "application/json"}
        web.request(
            "POST", "/api/login", json.dumps({"role": "auditor", "password": "pw"}), headers
        )
        login = web.getresponse()
        token = json.loads(login.read()).get("token")
        headers |= {
            "Authorization": f"Bearer {token}",
            "Cookie": (login.getheader("Set-Cookie") or "").split(";")[0],
        }
        wrong = []
        for when in (
            [{"position": "2"}] if CONTROL else [{"time": "2020-01-01"}, {"time": "1960-01-01"}]
        ):
            web.request("POST", "/api/moment", json.dumps(when), headers)
            answer = web.getresponse().read().decode()
            print(when, answer)
            assert "position" in answer
            if "1970" in answer:
                wrong.append(f"{when}: {answer}")
        return wrong


run(check)

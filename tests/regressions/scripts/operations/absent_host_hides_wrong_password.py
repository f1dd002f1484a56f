"""`sql` blames the network for a wrong password, if the URL's last host is away.

Steps: give a wrong password, and a second host where no projection runs. Expected: the error is `28P01`.
CONTROL=1 leaves out the second host.
"""

import os
import socket

from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        url = c.url.replace(str(conninfo_to_dict(c.url)["password"]), "wrong")
        if not CONTROL:
            url = url.replace("/daybook?", f",127.0.0.1:{deaf.getsockname()[1]}/daybook?")
        said = daybook("sql", "--url", url, "SELECT 1").stderr.strip()
        return [] if "28P01" in said else [f"a wrong password gave: {said}"]


run(check)

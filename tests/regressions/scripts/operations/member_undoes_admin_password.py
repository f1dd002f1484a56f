"""`member add` silently puts the first password back into `admin.url`, and `sql` then blames the network.

Steps: change the administrator's password, in the cluster and in `admin.url`. Add a projection, and run `daybook sql`.
Expected: it works, or at least names the password. CONTROL=1 leaves the password alone.
"""

import os

from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        if not CONTROL:
            with c.connect() as db:
                db.execute("ALTER ROLE admin PASSWORD 'changed'")
            first = str(conninfo_to_dict(c.url)["password"])
            (c.dir / "admin.url").write_text(c.url.replace(first, "changed") + "\n")
        daybook("sql", "--config", c.config, "SELECT 1").check_returncode()
        address = f"127.0.0.1:{c.ports['proj1'] + 1}"
        daybook("member", "--config", c.config, "add", address).check_returncode()
        done = daybook("sql", "--config", c.config, "SELECT 1")
        return [f"after `member add`: {done.stderr.strip()}"] if done.returncode else []


run(check)

"""Two URLs with two hosts, which earlier releases took rightly, now fail or give a weaker receipt.

1. With `hostaddr=A,B`, no command can connect.
2. With a `?` in the password, `receipt` exits with 0 and one signer, so `receipt verify` fails.

CONTROL=1 has no `hostaddr`, and writes the mark as %3F.
"""

import os

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster(1, 2) as c, c.connect() as db:
        done = daybook(
            "sql", "--url", c.url + ("" if CONTROL else "&hostaddr=127.0.0.1,127.0.0.1"), "SELECT 1"
        )
        if done.returncode:
            wrong.append(done.stderr.strip())
        db.execute("CREATE ROLE bo SUPERUSER LOGIN PASSWORD 'a?b'")
        hosts = c.url.split("@")[1].split("?")[0]
        url, file = f"postgresql://bo:{'a%3Fb' if CONTROL else 'a?b'}@{hosts}", c.scratch / "r.json"
        made = daybook("receipt", "--url", url, "--out", file, "SELECT 1")
        checked = daybook("receipt", "verify", file, "--keys", c.config)
        if checked.returncode:
            wrong.append(
                f"exit {made.returncode} {made.stderr.strip()}, then {checked.stderr.strip()}"
            )
    return wrong


run(check)

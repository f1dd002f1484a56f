"""A true receipt of 0.5.0 is refuted, if one of two permissive policies failed on a row, or a policy spelt an enum's name.

Steps: on 0.5.0, a clerk takes a receipt under such policies. The new release replays it.
Expected: it verifies, as it does with 0.5.0 (P42, P222; row-security.md: it "replays whatever has changed since").
Got: "FAILED: the log does not bear out its `answer`", as for a forgery, and "FAILED: its statement fails".
CONTROL=1 uses policies that cannot fail.
"""

import os

from rig import Cluster, daybook, run
from stored import Stored

CONTROL = os.environ.get("CONTROL") == "1"
POLICIES = {"rx": "shop::int = 7", "fills": "pg_typeof(state)::text = 'text'"}


def verifying(c: Cluster) -> list[object]:
    return ["--keys", c.config, "--signers", 1, "--log", c.dir / "log1"]


def make(c: Cluster) -> None:
    admin = c.connect()
    admin.execute("CREATE ROLE clerk LOGIN PASSWORD 'pw'; CREATE TYPE state AS ENUM ('open')")
    clerk = c.connect(user="clerk", password="pw")
    for t, policy in POLICIES.items():
        admin.execute(f"""CREATE TABLE {t} (id int PRIMARY KEY, shop text, state state);
            INSERT INTO {t} VALUES (1, '7'), (2, 'all'); GRANT SELECT ON {t} TO clerk;
            ALTER TABLE {t} ENABLE ROW LEVEL SECURITY;
            CREATE POLICY own ON {t} USING ({"shop = '7'" if CONTROL else policy});
            CREATE POLICY shared ON {t} USING (shop = 'all')""")
        ask = "SELECT daybook.receipt(%s, NULL, NULL)::text"
        [(text,)] = clerk.execute(ask, [f"SELECT id FROM {t}"])
        (c.scratch / t).write_text(text)
    c.stop(*c.projections, *c.logs)
    for t in POLICIES:
        daybook("receipt", "verify", c.scratch / t, *verifying(c)).check_returncode()


def check() -> list[str]:
    wrong = []
    with Stored("0.5.0", make, starts=False) as c:
        for t in POLICIES:
            if (done := daybook("receipt", "verify", c.scratch / t, *verifying(c))).returncode:
                wrong.append(f"a true receipt fails: {done.stderr.split('FAILED')[-1].strip()}")
    return wrong


run(check)

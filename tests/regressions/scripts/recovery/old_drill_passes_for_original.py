"""The log of a cluster that 0.3.0 restored still passes for the original's, even in footers that the new build wrote.

Steps: on 0.3.0, back up A and restore it as B, which seals a segment. Both are upgraded, and B seals more.
A's bundle is unpacked over B's folder, and A starts on it after a reboot.
Expected (crates/log/README.md): it stops. Got: A serves B's row. CONTROL=1 uses the new build throughout.
"""

import os
import subprocess

from drill import mistaken_for_drill
from rig import Cluster, run, wait_for
from stored import THIS_BUILD, seal

CONTROL = os.environ.get("CONTROL") == "1"


def begin(b: Cluster) -> None:
    b.connect().execute("INSERT INTO t VALUES ('of the drill')")
    seal(b, 2)


def check() -> list[str]:
    with mistaken_for_drill(THIS_BUILD if CONTROL else "0.3.0", begin, lambda b: seal(b, 3)) as a:
        subprocess.run(["tar", "-xzf", a.dir / "bundles/log1.tar.gz", "-C", a.dir], check=True)
        a.start("log1", "proj1")
        wait_for(
            "its start",
            lambda: not a.alive("log1") or a.status()["proj1"]["state"] == "serving",
            30,
        )
        print(sorted(os.listdir(a.dir / "log1")), a.output("log1").read_text()[-400:])
        return (
            [f"A serves {a.connect().execute('SELECT note FROM t').fetchall()}"]
            if a.alive("log1")
            else []
        )


run(check)

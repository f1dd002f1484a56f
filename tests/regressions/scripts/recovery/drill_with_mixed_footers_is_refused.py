"""On 0.3.0, A is backed up and restored as B, which seals segments. Both are upgraded, and B seals one more, so its log
has footers of both builds. A's bundle is unpacked over B's folder, and A's replica starts on it after a reboot.
Expected (crates/log/README.md): it stops, and says whose log that is. CONTROL=1 uses the new build throughout.
"""

import os
import subprocess

from drill import mistaken_for_drill
from rig import Cluster, run, wait_for
from stored import THIS_BUILD, add_scan

CONTROL = os.environ.get("CONTROL") == "1"

PATIENT = "-c daybook.wait_limit=60s"


def seal_a_write(c: Cluster) -> None:
    """The running build has then written the newest footer."""
    with c.connect(options=PATIENT) as db:
        db.execute("INSERT INTO t VALUES ('of the drill')")
        written = int(db.info.parameter_status("daybook.position") or "")

        def is_sealed() -> bool:
            add_scan(db)
            sealed = (c.dir / "log1").glob("*.sealed")
            return any(int(it.stem.split("-")[1]) >= written for it in sealed)

        wait_for("that write to be sealed", is_sealed, 120)


def check() -> list[str]:
    with mistaken_for_drill(THIS_BUILD if CONTROL else "0.3.0", seal_a_write, seal_a_write) as a:
        subprocess.run(["tar", "-xzf", a.dir / "bundles/log1.tar.gz", "-C", a.dir], check=True)
        a.start("log1", "proj1")
        wait_for(
            "its start", lambda: not a.alive("log1") or a.status()["proj1"]["state"] == "serving"
        )
        if a.alive("log1"):
            return [f"A serves {a.connect().execute('SELECT note FROM t').fetchall()}"]
        said = a.output("log1").read_text()
        return [f"it stopped for another reason: {said[-300:]}"] * (
            "another cluster's log" not in said
        )


run(check)

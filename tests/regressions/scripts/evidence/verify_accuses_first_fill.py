"""`verify` says FAILED of a sound projection that was killed before it had saved its first manifest.

Steps: start a projection with an empty folder, kill it once its first `.run` file appears, and verify the folder.
Expected: ok (P91). The node itself starts from that folder and serves every row.
Got: "FAILED: the store's file `manifest` is missing".

CONTROL=1 kills it once the manifest appears.
"""

import os
import shutil
import time

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 200_000


def check() -> list[str]:
    with Cluster() as c:
        with c.connect() as db:
            db.execute("CREATE TABLE rx (id INT PRIMARY KEY, note TEXT)")
            db.execute(f"INSERT INTO rx SELECT g, md5(g::text) FROM generate_series(1, {ROWS}) g")
        folder = c.dir / "proj1"
        for _ in range(5):
            c.kill("proj1")
            shutil.rmtree(folder)
            c.start("proj1")
            deadline = time.monotonic() + 30
            while not any(folder.glob("manifest" if CONTROL else "*.run")):
                if time.monotonic() > deadline:
                    raise TimeoutError("the projection wrote nothing")
            c.kill("proj1")
            verified = daybook("verify", "--data", folder)
            c.start("proj1")
            c.settle()
            with c.connect() as db:
                if db.execute("SELECT count(*) FROM rx").fetchone() != (ROWS,):
                    raise RuntimeError("the folder was not sound")
            if verified.returncode:
                return [f"of a folder that had only been killed: {verified.stderr.strip()}"]
    return []


run(check)

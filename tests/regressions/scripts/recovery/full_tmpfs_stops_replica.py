"""A log replica exits at every start while the tmpfs of its marker is full, though it can run without a marker.

Needs root, or user namespaces, for a small tmpfs.
Steps: a follower of three loses its marker, as in a reboot, and something else fills the marker's tmpfs (by default the
machine's shared /dev/shm). Start it. CONTROL=1 makes that tmpfs read-only instead of full.
Expected: as for any other trouble with that folder, it warns, runs without a marker, and is confirmed.
Got: it exits with "cannot write marker: No space left on device". Its data disk has room.
"""

import os
import subprocess
import sys
import time

from rig import Cluster, run, wait_for

if "OWN_MOUNTS" not in os.environ:
    unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def check() -> list[str]:
    with Cluster(logs=3) as c:
        name = next(log for log in c.logs if log != c.leader())
        c.stop(name)
        usual, small = c.markers, c.scratch / "shm"
        small.mkdir()
        options = "size=64k,mode=700" + (",ro" if os.environ.get("CONTROL") == "1" else "")
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "small", small], check=True)
        try:
            if not options.endswith("ro"):
                (small / "another-program").write_bytes(bytes(64 << 10))
            c.markers = small
            for _ in range(3):
                c.start(name)
                wait_for(name, lambda: not c.alive(name) or c.status()[name]["state"] == "serving")
                time.sleep(0.5)
                if c.alive(name):
                    return []
            return [
                f"{name} exits at each of three starts: {c.output(name).read_text().splitlines()[-1]}"
            ]
        finally:
            c.markers = usual
            c.kill(*c.processes)
            subprocess.run(["umount", small], check=False)


run(check)

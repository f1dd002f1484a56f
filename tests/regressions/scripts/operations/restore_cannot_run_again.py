"""A restore for separate machines that stops while it writes the bundles cannot be run again.

Steps: restore a backup of 40 MiB with `--log` and `--projection`. Kill the command once cluster.toml appears, as a full disk
would stop it: the bundles are the half of the room that comes last. Run the same command again.
Expected: "If a restore fails, --dir has no cluster.toml; run the same command again", and then every bundle is there.
Got: "cluster.toml already exists". No command writes the bundles, so the folder must be deleted and the whole log replayed again.
"""

import os
import subprocess

from rig import DAYBOOK, Cluster, daybook, free_base_port, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE scans (id INT PRIMARY KEY, image BYTEA)")
        for key in range(10):
            db.execute("INSERT INTO scans VALUES (%s, %b)", [key, os.urandom(4 << 20)])
        backup, new, port = c.scratch / "backup", c.scratch / "new", free_base_port()
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        args = ["restore", "--from", str(backup), "--keys", str(c.dir), "--dir", str(new)]
        args += ["--log", f"127.0.0.1:{port}", "--projection", f"127.0.0.1:{port + 1}"]
        with subprocess.Popen([DAYBOOK, *args], stdout=subprocess.DEVNULL) as first:
            while first.poll() is None and not (new / "cluster.toml").exists():
                pass
            first.kill()
        again = daybook(*args)
        missing = [
            name for name in ("log1", "proj1") if not (new / "bundles" / f"{name}.tar.gz").exists()
        ]
        said = again.stderr.replace(str(c.scratch), "")
        return [f"no bundle for {missing}, and the second run says {said!r}"] if missing else []


run(check)

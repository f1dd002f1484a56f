"""S67 again: the other remedy for a lost `archive.key`, "restore a new `daybook backup`", still brings the retired key back.

Promises: P230 and docs/archive.md: after a rotation, whoever had an older key can read only "the parts from before". P143.
Steps: an auditor gets `archive key`. The key is rotated. The file is lost, so the operator restores a new backup, and sets an archive.
Expected: a new key, or a refusal that names `rotate-key`. Got: the auditor's old key reads all of the new archive.
CONTROL=1 keeps the file.
"""

import os
import shutil
import time

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c:
        safe, public, key, old, new = (c.scratch / it for it in ("safe", "pub", "key", "a", "b"))

        def ask(*words: object) -> str:
            done = daybook(*words, "--config", c.config)
            done.check_returncode()
            return done.stdout + done.stderr

        ask("archive", "set", old)
        public.write_text(ask("receipt", "keys"))
        key.write_text(ask("archive", "key"))
        shutil.copytree(c.dir / "keys", safe / "keys")
        shutil.copy(c.config, safe)
        ask("archive", "rotate-key", "--keys", safe)
        time.sleep(1)
        for folder in () if CONTROL else (c.dir, safe):
            (folder / "keys/operator/archive.key").unlink()
        ask("backup", "--to", backup := c.scratch / "backup", "--allow-retired-key")
        c.kill(*c.ports)
        shutil.rmtree(c.dir)
        daybook(
            "restore", "--from", backup, "--keys", safe, "--dir", c.dir,
            "--log", f"127.0.0.1:{c.ports['log1']}", "--projection", f"127.0.0.1:{c.ports['proj1']}",
        ).check_returncode()  # fmt: skip
        c.start(*c.ports)
        c.settle()
        shutil.copytree(c.dir / "keys", safe / "keys", dirs_exist_ok=True)
        shutil.copy(c.config, safe)
        public.write_text(ask("receipt", "keys"))
        if "rotate-key" in daybook("archive", "set", new, "--config", c.config).stderr:
            ask("archive", "rotate-key", "--keys", safe)
        ask("archive", "set", new)
        c.connect().execute("CREATE TABLE later (id INT)")
        ask("archive", "stop")
        read = daybook("verify", "--data", new, "--keys", public, "--archive-key", key)
        print(read.stdout, read.stderr)
        daybook("verify", "--data", new, "--keys", safe).check_returncode()
        return [] if read.returncode else ["the retired key reads every entry of the new archive"]


run(check)

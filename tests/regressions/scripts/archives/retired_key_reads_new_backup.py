"""After `rotate-key`, a former auditor's keys still read every later write in a backup (P230).

Steps: an auditor gets `archive key`. The key is rotated, a row is written, and an old and a new backup are added to.
Expected: the off-site keys open both, and the auditor's neither. A folder that lacks the new key backs up if allowed, and warns.
Got: the auditor's keys open both. CONTROL=1 stops before that is tried.
"""

import os
import shutil

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster() as c:
        safe, public, key, old, new = (c.scratch / it for it in ("safe", "pub", "key", "a", "b"))

        def ask(*words: object) -> str:
            done = daybook(*words, "--config", c.config)
            done.check_returncode()
            return done.stdout + done.stderr

        ask("archive", "set", c.scratch / "archive")
        said = ask("backup", "--to", old)
        public.write_text(ask("receipt", "keys"))
        key.write_text(ask("archive", "key"))
        shutil.copytree(c.dir / "keys", safe / "keys")
        shutil.copy(c.config, safe)
        ask("archive", "rotate-key", "--keys", safe)
        c.connect().execute("CREATE TABLE later (id INT)")
        for backup in old, new:
            said += ask("backup", "--to", backup)
            daybook("verify", "--data", backup, "--keys", safe).check_returncode()
        wrong = ["a needless warning"] * ("retired key" in said)
        if os.environ.get("CONTROL") == "1":
            return wrong
        for backup in old, new:
            read = daybook("verify", "--data", backup, "--keys", public, "--archive-key", key)
            wrong += ["the retired key reads a later write"] * (not read.returncode)
        (c.dir / "keys/operator/archive.key").unlink()
        said = ask("backup", "--to", c.scratch / "c", "--allow-retired-key")
        daybook("verify", "--data", c.scratch / "c", "--keys", c.dir).check_returncode()
        return wrong + ["no warning of the retired key"] * ("retired key" not in said)


run(check)

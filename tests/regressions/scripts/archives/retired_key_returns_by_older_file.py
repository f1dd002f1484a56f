"""S67 again: an `archive.key` from before the rotation brings the retired key back, and the refusal advises just that.

Promises: P230 and docs/archive.md: after a rotation, whoever had an older key can read only "the parts from before". P143.
Steps: an auditor gets `archive key`. The key is rotated. The operator's folder is put back from an older copy. `archive set` says
"run `daybook archive stop`, and then set new places", and the operator does.
Expected: a new key, or a refusal that names `rotate-key`. Got: the auditor's old key reads all of the new archive.
CONTROL=1 keeps the newer file.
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
        older = (file := c.dir / "keys/operator/archive.key").read_bytes()
        ask("archive", "rotate-key", "--keys", safe)
        time.sleep(1)
        if not CONTROL:
            file.write_bytes(older)
            print(daybook("archive", "set", new, "--config", c.config).stderr)
        ask("archive", "stop")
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

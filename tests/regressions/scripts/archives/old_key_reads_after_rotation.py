"""A record that is written after `rotate-key` has returned is archived under the old key (P230).

Steps: an auditor has the key. The archive is idle. Rotate the key, and write a row at once. Do that eight times.
Expected: the old key does not open the small part that has that row. Got: it does.
CONTROL=1 waits two seconds before the write.
"""

import json
import os
import shutil
import time

from rig import Cluster, daybook, run, wait_for

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        place, safe, key = (c.scratch / it for it in ("archive", "safe", "auditor.key"))

        def archive(*words: object) -> str:
            done = daybook("archive", *words, "--config", c.config)
            done.check_returncode()
            return done.stdout

        def write() -> int:
            db.execute("INSERT INTO t VALUES (1)")
            at = int(db.info.parameter_status("daybook.position"))
            wait_for(
                "it", lambda: json.loads(archive("status", "--json"))["archived_position"] >= at
            )
            return at

        def opens_up_to(position: int) -> bool:
            shutil.rmtree(copy := c.scratch / "copy", ignore_errors=True)
            c.pause("proj1")
            shutil.copytree(place, copy)
            c.resume("proj1")
            shutil.rmtree(keys := c.scratch / "keys", ignore_errors=True)
            shutil.copytree(safe, keys)
            shutil.copy(key, keys / "keys/operator/archive.key")
            layout = ["--dir", c.scratch / f"to-{position}", "--logs", 1, "--projections", 1]
            done = daybook(
                "restore", "--from", copy, "--keys", keys, "--position", position, *layout
            )
            assert not done.returncode or "is encrypted with key" in done.stderr, done.stderr
            return not done.returncode

        db.execute("CREATE TABLE t (id int)")
        archive("set", place)
        shutil.copytree(c.dir / "keys", safe / "keys")
        shutil.copy(c.config, safe)
        wrong = []
        for _ in range(8):
            shutil.copy(c.dir / "keys/operator/archive.key", key)
            assert opens_up_to(write())
            time.sleep(1.2)
            archive("rotate-key", "--keys", safe)
            time.sleep(2 * CONTROL)
            if opens_up_to(at := write()):
                wrong.append(f"the old key reads entry {at}, from after the rotation")
        return wrong


run(check)

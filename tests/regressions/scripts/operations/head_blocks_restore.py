"""One flipped bit in `head`, under 100 bytes that hold no record, makes a whole backup unrestorable.

Steps: back up, flip a bit in `head` (or delete it), and restore with `--position`, which is for damaged backups.
Expected: a cluster with entries 1 to P, since every part is sound, chained and signed (P94).
Got: exit 1, and no command or page says how to go on.

CONTROL=1 leaves `head` alone.
"""

import os

from rig import Cluster, daybook, free_base_port, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        with c.connect() as db:
            db.execute("CREATE TABLE rx (id INT); INSERT INTO rx VALUES (1)")
            position = db.info.parameter_status("daybook.position")
        backup = c.scratch / "backup"
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        head = backup / "head"
        sound = head.read_bytes()
        for fault in ("damaged", "missing"):
            if not CONTROL and fault == "damaged":
                head.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
            elif not CONTROL:
                head.unlink()
            layout = (
                "--dir",
                c.scratch / fault,
                "--logs",
                1,
                "--projections",
                1,
                "--base-port",
                free_base_port(),
            )
            restored = daybook(
                "restore", "--from", backup, "--keys", c.dir, "--position", position, *layout
            )
            if restored.returncode:
                wrong.append(f"with a {fault} head: {restored.stderr.strip()}")
    return wrong


run(check)

"""A second restore empties a linked `keys` only if it holds just what the first left, and new disks are taken (P124).

Steps: `keys` and both logs are links to folders that have `lost+found`, as a new disk does. A restore fails midway.
A file is added to the keys, and it is run again. The file is taken out, and it is run once more.
Expected: the second run deletes no key, and the third makes a cluster on those disks. CONTROL=1 stops after the second.
"""

import os

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster() as c:
        backup, new, names = c.scratch / "backup", c.scratch / "new", ["keys", "log1", "log2"]
        for n in range(3):
            c.connect().execute(f"CREATE TABLE t{n} (id INT)")
            daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        new.mkdir()
        for name in names:
            (disk := c.scratch / f"disk-{name}").mkdir(0o700)
            (disk / "lost+found").mkdir(0o700)
            (new / name).symlink_to(disk)
        command = ["restore", "--from", backup, "--keys", c.dir, "--dir", new]
        command += ["--logs", 3, "--projections", 1, "--base-port", c.base_port + 10]
        middle = sorted(backup.glob("part-*"))[1]
        away = middle.rename(c.scratch / "away")
        assert daybook(*command).returncode
        away.rename(middle)

        (theirs := new / "keys/theirs.key").write_text("secret")
        before = sorted((c.scratch / "disk-keys").rglob("*"))
        daybook(*command)
        if sorted((c.scratch / "disk-keys").rglob("*")) != before:
            return ["keys that are not the first run's were changed"]
        if os.environ.get("CONTROL") == "1":
            return []
        theirs.unlink(missing_ok=True)
        if (done := daybook(*command)).returncode:
            return [f"run again: {done.stderr.strip()}"]
        lost = [it for it in names if not (new / it / "lost+found").is_dir()]
        return [f"{it} is not on its disk" for it in lost]


run(check)

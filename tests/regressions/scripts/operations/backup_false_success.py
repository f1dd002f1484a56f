"""`backup` and `restore` each report success for a result that cannot be used.

Steps, 1: back up three times, and flip one bit in the first part. Write a row, and back up again.
Expected: a failure, or a backup that restores. "When it exits with 0, the backup holds every write that was acknowledged
before it began" (docs/backup.md, which also says that older files are not read).
Got: exit 0, and `restore` then refuses the backup.

Steps, 2: restore a sound backup with the right checkpoint key, and the cluster.key of another cluster.
Expected: a refusal, since that key opens none of the log's password verifiers.
Got: success. The new cluster then tells the administrator that the right password is wrong.
"""

import shutil

from rig import Cluster, daybook, run


def check() -> list[str]:
    with Cluster() as c:
        db, wrong = c.connect(), []
        sound, damaged, keys = c.scratch / "sound", c.scratch / "damaged", c.scratch / "keys"
        layout = ["--logs", 1, "--projections", 1]
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY)")
        for number in range(3):
            db.execute("INSERT INTO rx VALUES (%s)", [number])
            daybook("backup", "--config", c.config, "--to", sound).check_returncode()

        shutil.copytree(sound, damaged)
        part = min(damaged.glob("part-*"))
        content = bytearray(part.read_bytes())
        content[len(content) // 2] ^= 1
        part.chmod(0o600)
        part.write_bytes(content)
        db.execute("INSERT INTO rx VALUES (3)")
        if daybook("backup", "--config", c.config, "--to", damaged).returncode == 0:
            done = daybook(
                "restore", "--from", damaged, "--keys", c.dir, "--dir", c.scratch / "one", *layout
            )
            if done.returncode:
                wrong.append(f"backup exited with 0, and restore says: {done.stderr.strip()}")

        other = c.scratch / "other"
        daybook(
            "init", "--dir", other, "--log", "127.0.0.1:7500", "--projection", "127.0.0.1:7400"
        ).check_returncode()
        shutil.copytree(c.dir / "keys", keys / "keys")
        shutil.copy(c.config, keys)
        shutil.copy(other / "keys/operator/cluster.key", keys / "keys/operator")
        if (
            daybook(
                "restore", "--from", sound, "--keys", keys, "--dir", c.scratch / "two", *layout
            ).returncode
            == 0
        ):
            wrong.append("restore accepted another cluster's cluster.key, so nobody can log in")
        return wrong


run(check)

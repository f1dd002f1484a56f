"""After `restore --position`, retention expires held history within a second, so the hold cannot be repeated.

Steps: with a retention period, place a hold on an old position, and let the period pass. Restore to the position just
before the hold, and start the cluster. Three seconds after "ready", repeat the hold, as docs/backup.md says to do.
Expected: the hold, and the old answer. A restore keeps "every answer, hash and proof at those positions". Or the restore refuses.
Got: YD002. The horizon moves a second after the start, whatever the period, and nothing can hold it back.
"""

import os
import subprocess
import time

import psycopg
from rig import DAYBOOK, Cluster, daybook, free_base_port, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:

        def write(sql: str) -> int:
            db.execute(sql.encode())
            return int(db.info.parameter_status("daybook.position") or 0)

        held = write(
            "CREATE TABLE rx (id INT PRIMARY KEY, drug TEXT); INSERT INTO rx VALUES (1, 'warfarin 50 mg')"
        )
        write("UPDATE rx SET drug = 'warfarin 5 mg'")
        last = write("CALL daybook.set_retention('4 seconds')")
        write(f"CALL daybook.place_hold('case-12', {held})")
        time.sleep(6)
        db.execute(f"SELECT * FROM rx AS OF POSITION {held}".encode())
        backup, new = c.scratch / "backup", c.scratch / "new"
        daybook("backup", "--config", c.config, "--to", backup).check_returncode()
        layout = ["--logs", 1, "--projections", 1, "--base-port", free_base_port()]
        if daybook(
            "restore", "--from", backup, "--keys", c.dir, "--dir", new, "--position", last, *layout
        ).returncode:
            return []
        env = {**os.environ, "DAYBOOK_MARKER_DIR": str(c.markers)}
        with subprocess.Popen(
            [DAYBOOK, "up", "--dir", new], stdout=subprocess.PIPE, text=True, env=env
        ) as up:
            try:
                assert up.stdout
                up.stdout.readline()
                time.sleep(3)
                with psycopg.connect(
                    (new / "admin.url").read_text().strip(), autocommit=True
                ) as restored:
                    restored.execute(f"CALL daybook.place_hold('case-12-again', {held})".encode())
            except psycopg.Error as error:
                if error.sqlstate != "YD002":
                    raise
                return [f"the hold could not be repeated: {error}"]
            finally:
                up.terminate()
    return []


run(check)

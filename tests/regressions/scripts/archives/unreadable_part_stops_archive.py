"""A last part that gives a read error, as on a bad sector, is never mended, and stops the archive at the next restart.

Steps: archive, and stop the projection. A socket's file stands in for the part that cannot be read. Start it, and write.
Expected: the write is archived, and the archive verifies. CONTROL=1 fills the part with zeros instead.
"""

import json
import os
import stat

from rig import Cluster, daybook, run, wait_for


def check() -> list[str]:
    with Cluster() as c:
        archive = c.scratch / "archive"
        daybook("archive", "set", "--config", c.config, archive).check_returncode()
        c.stop("proj1")
        part = max(archive.glob("part-" + "?" * 20))
        part.unlink()
        if os.environ.get("CONTROL") == "1":
            part.write_bytes(bytes(300))
        else:
            os.mknod(part, stat.S_IFSOCK | 0o600)
        c.start("proj1")
        c.settle()
        with c.connect() as db:
            db.execute("CREATE TABLE rx (id INT)")
            last = int(db.info.parameter_status("daybook.position"))

        def is_whole() -> bool:
            status = json.loads(daybook("archive", "status", "--json", "--config", c.config).stdout)
            verify = daybook("verify", "--data", archive, "--keys", c.dir)
            return status["archived_position"] >= last and verify.returncode == 0

        try:
            wait_for("the archive", is_whole)
        except TimeoutError:
            return [daybook("archive", "status", "--config", c.config).stdout]
        return []


run(check)

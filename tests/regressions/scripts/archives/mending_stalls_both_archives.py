"""If each archive of a trimmed cluster loses a different old part, neither is mended, and both stop. Needs $WEED and curl.

Promise (P147, P149): an archive stays about a second behind, and a lost file is mended from another archive.

Steps: a backup has many short parts, as a quiet cluster's has. It and its copy in a bucket become the archives. Trim,
and restart the three log replicas in turn. Delete one part in the bucket, and a nearby one in the folder. Every entry
is still in one archive. Write a row ten seconds later.

Expected: both are mended, and the row is archived within seconds.
Got: after 45 s the row is in neither.

CONTROL=1 deletes nothing. LOSE=bucket deletes only the first. PARTS sets the number of parts.
Takes minutes, since each part needs a backup of its own.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, daybook, run, wait_for
from trimming import Archives
from weed import Weed

CONTROL = os.environ.get("CONTROL") == "1"
PARTS = int(os.environ.get("PARTS", "1100"))


def check() -> list[str]:
    with Weed() as server, Cluster(logs=3) as c:
        admin, folder = c.connect(), c.scratch / "backup"
        admin.execute("CREATE TABLE rx (id INT)")
        for _ in range(PARTS):
            admin.execute("INSERT INTO rx VALUES (1)")
            daybook("backup", "--config", c.config, "--to", folder, "--quick").check_returncode()
        with ThreadPoolExecutor(4) as pool:
            list(
                pool.map(lambda it: server.put(f"records/a/{it.name}", f"@{it}"), folder.iterdir())
            )
        archives = Archives(c)
        archives.run("set", "s3://records/a", folder).check_returncode()
        archives.trim()
        wait_for("floors", lambda: min(archives.floors()) > PARTS)
        for name in c.logs:
            c.stop(name)
            c.start(name)
            c.settle()

        if not CONTROL:
            parts = sorted(folder.glob("part-*"))[PARTS * 3 // 4 :]
            server.shell(f"fs.rm /buckets/records/a/{parts[0].name}")
            if os.environ.get("LOSE") != "bucket":
                parts[2].unlink()
        time.sleep(10)
        admin.execute("INSERT INTO rx VALUES (2)")
        last = int(admin.info.parameter_status("daybook.position"))

        def status() -> dict:
            return json.loads(archives.run("status", "--json").stdout)

        try:
            wait_for("the archives", lambda: status()["archived_position"] >= last, 45)
        except TimeoutError:
            seen = [(it["archived_position"], it["mended_files"]) for it in status()["archives"]]
            return [f"45 s after a write at {last}, the archives' ends and mended files are {seen}"]
        return []


run(check)

"""One flipped bit in one file empties a projection, which then copies the whole store.

Steps: load a table, stop proj1, flip a bit in its largest file, and start it. Look up rows all over
the table, and scan it. Last, damage another file with the peer stopped.
Expected: a lookup that needs the damaged bytes waits, and gets the right rows. The
projection never stops serving, and fetches at most three times the file's bytes. Without a peer, it
rebuilds from the log.
Got: XX001, and a copy of every file.
"""

import hashlib
import re
import urllib.request
from pathlib import Path

import psycopg
from rig import Cluster, run, wait_for

ROWS, LOADS = 120_000, 3
SCAN = "SELECT count(*), sum(id) FROM rx WHERE note = md5(id::text)"


def metric(c: Cluster, name: str) -> int:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    page = opener.open(f"http://127.0.0.1:{c.ports['proj1']}/metrics", timeout=30).read().decode()
    return int(re.findall(rf"^daybook_{name} (\d+)$", page, re.MULTILINE)[0])


def damage_largest_file(c: Cluster) -> int:
    """Returns its size. The projection is stopped meanwhile, so that it has nothing in memory."""
    c.stop("proj1")
    listed = (c.dir / "proj1" / "manifest").read_bytes()

    def is_table(file: Path) -> bool:
        return bytes.fromhex(file.stem) in listed and file.read_bytes().startswith(b"daytabl")

    file = max(filter(is_table, (c.dir / "proj1").glob("*.run")), key=lambda it: it.stat().st_size)
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)
    return len(data)


def is_mended(c: Cluster) -> bool:
    try:
        with c.connect() as db:
            assert db.execute(SCAN).fetchone() == (ROWS, ROWS * (ROWS + 1) // 2)
    except psycopg.Error as error:
        assert error.sqlstate in (None, "YD003", "57P03", "XX001"), error
        return False
    return True


def check() -> list[str]:
    wrong = []
    with Cluster(projections=2) as c:
        with c.connect() as db:
            db.execute("CREATE TABLE rx (id int PRIMARY KEY, note text)")
            for load in range(LOADS):
                db.execute(
                    f"INSERT INTO rx SELECT i, md5(i::text) FROM generate_series({load + 1}, {ROWS}, {LOADS}) i"
                )
        size = damage_largest_file(c)
        c.start("proj1")
        wait_for("proj1 to serve", lambda: c.status()["proj1"]["state"] == "serving")
        with c.connect() as db:
            db.execute("SET daybook.wait_limit = '60s'")
            for id in range(1, ROWS, 100):
                rows = db.execute("SELECT note FROM rx WHERE id = %s", [id]).fetchall()
                if rows != [(hashlib.md5(str(id).encode()).hexdigest(),)]:
                    wrong.append(f"row {id} is {rows}")
        wait_for("the scan", lambda: is_mended(c))
        wait_for("the repair to be counted", lambda: metric(c, "store_repaired_files_total"))
        fetched = metric(c, "store_repair_fetched_bytes_total")
        print(f"fetched {fetched} bytes for a file of {size}")
        if fetched > 3 * size:
            wrong.append(f"it fetched {fetched} bytes for a file of {size}")
        if "recovering" in c.output("proj1").read_text():
            wrong.append("it stopped serving")

        c.stop("proj2")
        damage_largest_file(c)
        c.start("proj1")
        wait_for("the rebuild", lambda: is_mended(c))
        if metric(c, "store_repaired_files_total"):
            wrong.append("it claims a repair that had no donor")
    return wrong


run(check)

"""`daybook verify --log` passes a projection whose scans leave out live rows.

Steps: stop a projection. Add one note of a gap to its manifest, saying that a table had no live row, and compute
the manifest's checksum again. Run `daybook verify --data proj1 --log log1`. Start the projection, and scan the table.
Expected: verify fails, as docs/evidence.md promises for "a projection's row ... dropped". Or the answer is right.
Got: verify prints "match a replay of the log" and "ok". The projection then answers with too few rows,
and the standing comparison calls it agreed. Both checks read history, which never consults the notes.
"""

import ctypes
import time

from rig import Cluster, daybook, run, wait_for

ROWS = "SELECT count(*) FROM rx"


def xxh3(data: bytes) -> bytes:
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    function.restype = ctypes.c_uint64
    return int(function(data, ctypes.c_size_t(len(data)))).to_bytes(8, "little")


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def with_gap(manifest: bytes, space: int, position: int) -> bytes:
    assert manifest[-11:-8] == b"\0\0\1" and xxh3(manifest[:-8]) == manifest[-8:], (
        "the manifest ends with no gaps, no floor of reads, timelines allowed, and its checksum"
    )
    keys = b"".join(b"\x04" + end.to_bytes(4, "big") for end in (space, space + 1))
    body = manifest[:-11] + b"\x01" + keys + varint(position) + varint(1000) + manifest[-10:-8]
    return body + xxh3(body)


def check() -> list[str]:
    with Cluster(projections=2) as c:
        db = c.connect()
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, patient text)")
        db.execute("INSERT INTO rx SELECT n, 'patient ' || n FROM generate_series(1, 100) n")
        db.execute("DELETE FROM rx WHERE id <= 10")
        position = int(db.info.parameter_status("daybook.position") or "")
        [(space,)] = db.execute("SELECT daybook.table_id('rx')")
        wait_for("a flush", lambda: c.status()["proj1"]["durable_position"] >= position)
        db.close()
        c.stop("proj1", "log1")

        manifest = c.dir / "proj1/manifest"
        manifest.write_bytes(with_gap(manifest.read_bytes(), space, position))
        verified = daybook("verify", "--data", c.dir / "proj1", "--log", c.dir / "log1")
        if verified.returncode != 0:
            assert "hides a live row" in verified.stderr, verified
            return []

        c.start("log1", "proj1")
        c.settle()
        time.sleep(12)
        counts = [c.connect(name).execute(ROWS).fetchone() for name in c.projections]
        if counts == [(90,), (90,)]:
            return []
        state = c.status()["proj1"]["comparison"]["state"]
        return [
            f"verify said {verified.stdout.split()[-1]!r}, the comparison {state!r}, and the two count {counts}"
        ]


run(check)

"""No snapshot was confirmed in an archive whose pieces take longer than a turn to list.

Steps: a bucket on loopback takes 150 ms for each page of pieces. It pads its listing with 250,000,
which takes 38 s, or with $PIECES. Write a row, and ask for a snapshot.
Expected: the first attempt is confirmed, once the whole listing has been served.
Got: each checker lost its turn in mid-listing, and the snapshot was given up.
CONTROL=1 pads it with 2,000.
"""

import bisect
import os
import runpy
import threading
import time
from http.server import ThreadingHTTPServer
from pathlib import Path

import rig
from rig import Cluster, daybook, run

PIECES = 2_000 if os.environ.get("CONTROL") == "1" else int(os.environ.get("PIECES", "250000"))
BUCKET = runpy.run_path(str(Path(rig.__file__).parents[2] / "scripts/slow-bucket.py"))
PAGE, xml = BUCKET["PAGE"], BUCKET["xml"]


class Padded(BUCKET["Handler"]):
    delay_seconds = 0.0
    is_padded = False
    has_served_end = False

    def listing(self, query: dict[str, str]) -> str:
        prefix = query.get("prefix", "")
        if not self.is_padded or "/store/" not in prefix:
            return super().listing(query)
        time.sleep(0.15)

        def padding(number: int) -> str:
            """A piece of an attempt that lies far ahead, and so is never swept."""
            return f"{prefix}{'9' * 12:0>20}-{number:064x}"

        after = query.get("continuation-token", query.get("start-after", ""))
        folder = prefix.rpartition("/")[0]
        stored = sorted(f"{folder}/{name}" for name in os.listdir(self.file(folder)))
        keys = [key for key in stored if key > after]
        rows = [self.describe(key) for key in keys]
        first = bisect.bisect(range(PIECES), after, key=padding)
        numbers = range(first, min(PIECES, first + PAGE - len(keys)))
        facts = xml("Size", 1), xml("LastModified", "2027-01-01T00:00:00Z")
        rows += [xml("Contents", xml("Key", padding(it)), *facts) for it in numbers]
        if numbers.stop < PIECES:
            rows.append(xml("NextContinuationToken", padding(numbers[-1])))
        else:
            Padded.has_served_end = True
        return xml("ListBucketResult", *rows)


def check() -> list[str]:
    server = ThreadingHTTPServer(("127.0.0.1", 0), Padded)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ.update(
        AWS_ENDPOINT_URL_S3=f"http://127.0.0.1:{server.server_port}",
        AWS_ALLOW_HTTP="true",
        AWS_ACCESS_KEY_ID="padded",
        AWS_SECRET_ACCESS_KEY="padded",
    )
    with Cluster(projections=3) as c, c.connect() as db:
        Padded.root = c.scratch / "s3"
        (Padded.root / "vault").mkdir(parents=True)
        daybook("archive", "set", "--config", c.config, "s3://vault/main").check_returncode()
        daybook("archive", "snapshot", "--config", c.config).check_returncode()
        Padded.is_padded = True
        db.execute("CREATE TABLE notes (id int PRIMARY KEY)")
        began = time.monotonic()
        done = daybook("archive", "snapshot", "--config", c.config, timeout=280)
        print(f"{time.monotonic() - began:.0f} s: {done.stdout}")
        if done.returncode != 0:
            return [f"no snapshot among {PIECES} pieces: {done.stderr}"]
        return [] if Padded.has_served_end else ["the listing was never read to its end"]


run(check)

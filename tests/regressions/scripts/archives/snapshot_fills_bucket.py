"""On S3, a snapshot that does not fit still stops the archiving of the log at each try. Needs $WEED.

Promise (P147; snapshots.md, "What failed attempts left is deleted at once, so a snapshot that does not fit gives its
room back to the log"; the changelog, "a snapshot that does not fit no longer stop[s] archiving").

Steps: a proxy gives a bucket 34 MiB, and answers a write past that as a full MinIO does, with 507. The log takes 18 MiB.
A snapshot of 18 MiB is asked for; one that comes by itself does the same. Writes go on, at 5 MiB a minute, for 150 s.

Expected: the archive stays within 15 s of the log, for which it has room.
Got: it stands still for up to 39 s at a time, again and again, while the publisher keeps the bucket full.

CONTROL=1 asks for no snapshot. STATUS=403 answers as Ceph does for a quota.
"""

import http.client
import json
import os
import re
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig import DAYBOOK, Cluster, daybook, run
from weed import Weed

CONTROL = os.environ.get("CONTROL") == "1"
STATUS = int(os.environ.get("STATUS", "507"))
ROOM = 34 << 20
sizes: dict[str, int] = {}
lock = threading.Lock()


def limit(weed: Weed) -> None:
    class Proxy(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            key = self.path.split("?")[0].removeprefix("/records/")
            with lock:
                is_put = self.command == "PUT"
                is_full = is_put and sum(sizes.values()) - sizes.get(key, 0) + len(body) > ROOM
                if is_put and not is_full:
                    sizes[key] = len(body)
                gone = (
                    re.findall("<Key>(.*?)</Key>", body.decode()) if self.command == "POST" else []
                )
                for name in gone + [key] * (self.command == "DELETE"):
                    sizes.pop(name, None)
            if is_full:
                code = "XMinioStorageFull" if STATUS == 507 else "QuotaExceeded"
                status, headers, reply = STATUS, [], f"<Error><Code>{code}</Code></Error>".encode()
            else:
                server = http.client.HTTPConnection("127.0.0.1", weed.base + 6)
                server.request(self.command, self.path, body, dict(self.headers))
                answer = server.getresponse()
                status, headers, reply = answer.status, answer.getheaders(), answer.read()
                server.close()
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("content-length", "transfer-encoding"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(reply)))
            self.end_headers()
            self.wfile.write(reply)

        do_GET = do_PUT = do_POST = do_DELETE = forward

    server = ThreadingHTTPServer(("127.0.0.1", weed.base + 50), Proxy)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ["AWS_ENDPOINT_URL_S3"] = f"http://127.0.0.1:{weed.base + 50}"


def check() -> list[str]:
    with Weed() as weed:
        weed.put("records/warm", "up")
        limit(weed)
        with Cluster(projections=3) as c, c.connect() as admin:
            admin.execute("CREATE TABLE scans (image BYTEA)")
            for _ in range(72):
                admin.execute("INSERT INTO scans VALUES (%b)", (os.urandom(1 << 18),))
            daybook("archive", "set", "--config", c.config, "s3://records/a").check_returncode()
            command = [DAYBOOK, "archive", "snapshot", "--config", c.config]
            asking = subprocess.Popen(["true"] if CONTROL else command, stdout=subprocess.DEVNULL)
            began, lags = time.monotonic(), []
            try:
                while time.monotonic() - began < 150:
                    admin.execute("INSERT INTO scans VALUES (%b)", (os.urandom(1 << 18),))
                    page = json.loads(daybook("status", "--json", "--config", c.config).stdout)
                    lags.append(page["archives"][0]["lag_ms"] // 1000)
                    time.sleep(3)
            finally:
                asking.kill()
                asking.wait()
            print("seconds behind:", *lags)
            return [f"the archive fell {max(lags)} s behind"] if max(lags) > 15 else []


run(check)

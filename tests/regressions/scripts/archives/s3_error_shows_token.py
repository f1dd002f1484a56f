"""An S3 error's body, which can repeat the session token, reaches commands, `status` and the logs.

Promise: backup.md: an error shows the HTTP status and S3's code, and the rest is dropped.
Steps: a bucket in memory refuses one method at a time, with the token in the body.
Expected: the code is shown, and the token nowhere. Got: the whole body.
"""

import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlparse

from rig import Cluster, daybook, run, wait_for

TOKEN = "InventedToken77"
files: dict[str, bytes] = {}
refused: set[str] = set()


class Bucket(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def outcome(self) -> tuple[int, bytes]:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        url = urlparse(self.path)
        key, query = url.path.removeprefix("/records/"), parse_qs(url.query)
        if self.command in refused:
            error = f"<Error><Code>ExpiredToken</Code><Message>{TOKEN}</Message></Error>"
            return 400, error.encode()
        if self.command == "POST":
            return 200, b"<DeleteResult></DeleteResult>"
        if self.command == "PUT":
            is_taken = "If-None-Match" in self.headers and key in files
            if is_taken or self.headers.get("If-Match", '"tag"') != '"tag"':
                return 412, b""
            files[key] = body
            return 200, b""
        if "list-type" not in query:
            return (200, files[key]) if key in files else (404, b"")
        prefix, after = (query.get(it, [""])[0] for it in ("prefix", "start-after"))
        listed = "".join(
            f"<Contents><Key>{name}</Key><Size>{len(files[name])}</Size>"
            "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            for name in sorted(files)
            if name.startswith(prefix) and name > after
        )
        return 200, f"<ListBucketResult>{listed}</ListBucketResult>".encode()

    def answer(self) -> None:
        status, body = self.outcome()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"tag"')
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_POST = answer


def check() -> list[str]:
    server = ThreadingHTTPServer(("127.0.0.1", 0), Bucket)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ.update(
        AWS_ENDPOINT_URL_S3=f"http://127.0.0.1:{server.server_port}",
        AWS_ALLOW_HTTP="true",
        AWS_ACCESS_KEY_ID="invented",
        AWS_SECRET_ACCESS_KEY="invented",
        AWS_SESSION_TOKEN=TOKEN,
    )
    shown = {}
    with Cluster() as c:
        for method in "GET", "PUT":
            refused.add(method)
            done = daybook("backup", "--config", c.config, "--to", "s3://records/backup")
            shown[f"backup's {method}"] = done.stdout + done.stderr
            refused.clear()
        daybook("archive", "set", "--config", c.config, "s3://records/archive").check_returncode()
        refused.update(["GET", "PUT", "POST"])
        c.connect().execute("CREATE TABLE t (n INT)")

        def failing_status() -> str:
            said = daybook("status", "--config", c.config).stdout
            return said * ("ExpiredToken" in said)

        shown["status"] = wait_for("the archive to fail", failing_status)
        shown["the log"] = c.output("proj1").read_text()
    return [
        f"{place}: {text}"
        for place, text in shown.items()
        if TOKEN in text or "400 Bad Request: ExpiredToken" not in text
    ]


run(check)

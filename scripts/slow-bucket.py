#!/usr/bin/env python3
"""Serves a folder by S3's protocol, and adds a delay to each request, as S3 does.

It is for timing, and no place for records: it checks no credentials, and syncs nothing.
Each subfolder is a bucket. `tests/s3` tests against a real server.
"""

import argparse
import os
import re
import tempfile
import threading
import time
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit

PAGE = 1000
NAME = re.compile(r"\w[\w.-]*(/\w[\w.-]*)*")


def tag(file: os.stat_result) -> str:
    return f'"{file.st_ino}-{file.st_mtime_ns}"'


def xml(name: str, *content: object) -> str:
    return f"<{name}>{''.join(map(str, content))}</{name}>"


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    root: Path
    delay_seconds: float
    changing = threading.Lock()

    def file(self, key: str = "") -> Path:
        name = f"{unquote(urlsplit(self.path).path).strip('/')}/{key}".rstrip("/")
        if not NAME.fullmatch(name):
            raise ValueError(f"no archive has a file named {name}")
        return self.root / name

    def body(self) -> bytes:
        length = int(self.headers.get("Content-Length", 0))
        body = self.rfile.read(length)
        if len(body) < length:
            raise ConnectionResetError
        time.sleep(self.delay_seconds)
        return body

    def begin_reply(self, status: int, length: int, headers: dict[str, str]) -> None:
        self.send_response_only(status)
        for name, value in (headers | {"Content-Length": str(length)}).items():
            self.send_header(name, value)
        self.end_headers()

    def reply(self, status: int, text: str) -> None:
        self.begin_reply(status, len(text), {})
        self.wfile.write(text.encode())

    def do_GET(self) -> None:
        self.body()
        if query := dict(parse_qsl(urlsplit(self.path).query)):
            return self.reply(200, self.listing(query))
        try:
            file = self.file().open("rb")
        except FileNotFoundError:
            return self.reply(404, xml("Error", xml("Code", "NoSuchKey")))
        with file:
            facts = os.fstat(file.fileno())
            status, start, end = 200, 0, facts.st_size
            headers = {"ETag": tag(facts), "Last-Modified": self.date_time_string(facts.st_mtime)}
            if wanted := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
                status, start, end = 206, int(wanted[1]), min(int(wanted[2]) + 1, end)
                headers["Content-Range"] = f"bytes {start}-{end - 1}/{facts.st_size}"
            self.begin_reply(status, end - start, headers)
            self.connection.sendfile(file, start, end - start)

    def listing(self, query: dict[str, str]) -> str:
        prefix, bucket = query.get("prefix", ""), len(str(self.file())) + 1
        after = query.get("continuation-token", query.get("start-after", ""))
        folders = os.walk(self.file(prefix.rpartition("/")[0]))
        found = (f"{folder}/{name}"[bucket:] for folder, _, names in folders for name in names)
        keys = sorted(key for key in found if key > after and key.startswith(prefix))
        if "delimiter" in query:
            keys = [key for key in keys if "/" not in key.removeprefix(prefix)]
        more = [xml("NextContinuationToken", keys[PAGE - 1])] if len(keys) > PAGE else []
        return xml("ListBucketResult", *map(self.describe, keys[:PAGE]), *more)

    def describe(self, key: str) -> str:
        try:
            facts = os.stat(f"{self.root}{urlsplit(self.path).path}/{key}")
        except FileNotFoundError:
            return ""
        modified = xml("LastModified", datetime.fromtimestamp(facts.st_mtime, UTC).isoformat())
        return xml("Contents", xml("Key", key), xml("Size", facts.st_size), modified)

    def do_PUT(self) -> None:
        file, body = self.file(), self.body()
        file.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=self.root, delete=False) as draft:
            draft.write(body)
        with self.changing:
            old = tag(file.stat()) if file.exists() else None
            if (
                self.headers.get("If-Match", None if "If-None-Match" in self.headers else old)
                != old
            ):
                os.remove(draft.name)
                return self.reply(412, xml("Error", xml("Code", "PreconditionFailed")))
            os.rename(draft.name, file)
            self.begin_reply(200, 0, {"ETag": tag(file.stat())})

    def do_POST(self) -> None:
        """Deletes files."""
        keys = re.findall("<Key>(.*?)</Key>", self.body().decode())
        for key in keys:
            self.file(key).unlink(missing_ok=True)
        self.reply(200, xml("DeleteResult", *(xml("Deleted", xml("Key", key)) for key in keys)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--listen", default="127.0.0.1")
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--delay-ms", type=int, default=60)
    arguments = parser.parse_args()
    Handler.root, Handler.delay_seconds = arguments.folder, arguments.delay_ms / 1000
    ThreadingHTTPServer.request_queue_size = 1024
    ThreadingHTTPServer((arguments.listen, arguments.port), Handler).serve_forever()


if __name__ == "__main__":
    main()

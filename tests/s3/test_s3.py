"""`backup`, `archive`, `verify` and `restore` against SeaweedFS. Every address here is on loopback."""

import base64
import hashlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Event, Thread
from typing import Any

import psycopg
import pytest
import servers
from psycopg.rows import TupleRow

KEY, SECRET = "test-key", "test-secret"
PATIENCE_SECONDS = 120
SERVICES = ("master", "volume", "filer", "s3")


@dataclass
class Server:
    folder: Path
    base: int

    def shell(self, line: str) -> str:
        master = f"-master=127.0.0.1:{self.base}.{self.base + 1}"
        command = [os.environ["WEED"], "shell", master]
        return subprocess.check_output(
            command, input=line, text=True, cwd=self.folder, timeout=PATIENCE_SECONDS
        )

    def environment(self) -> dict[str, str]:
        return {
            "AWS_ACCESS_KEY_ID": KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET,
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.base + 6}",
            "AWS_ALLOW_HTTP": "true",
        }

    def daybook(self, *words: str | Path, **changed: str) -> subprocess.CompletedProcess[str]:
        """Nothing of the caller's environment is passed on, so no real bucket can be reached."""
        return subprocess.run(
            [os.environ["DAYBOOK"], *words],
            env=self.environment() | changed,
            capture_output=True,
            text=True,
            timeout=PATIENCE_SECONDS,
            check=False,
        )

    def succeed(self, *words: str | Path) -> str:
        done = self.daybook(*words)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def refuse(self, reason: str, *words: str | Path, **changed: str) -> None:
        done = self.daybook(*words, **changed)
        assert done.returncode == 1 and reason in done.stderr, done.stderr


@pytest.fixture(scope="module")
def server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Server]:
    folder, base = tmp_path_factory.mktemp("seaweed"), servers.reserve_ports()
    credentials = [{"accessKey": KEY, "secretKey": SECRET}]
    identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
    flags = ["-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3"]
    flags += ["-s3.config=s3.json", "-s3.port.iceberg=0", "-master.volumeSizeLimitMB=256"]
    flags += ["-volume.max=50", "-volume.minFreeSpace=100MiB"]
    flags += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
    for index, name in enumerate(SERVICES):
        port = base + 2 * index
        flags += [f"-{name}.port={port}", f"-{name}.port.grpc={port + 1}"]
    command = [os.environ["WEED"], "server", *flags]
    with (
        (folder / "weed.log").open("w") as log,
        subprocess.Popen(command, cwd=folder, stdout=log, stderr=log) as weed,
    ):
        try:
            deadline = time.monotonic() + PATIENCE_SECONDS
            while "Start Seaweed S3 API Server" not in (said := Path(log.name).read_text()):
                assert weed.poll() is None and time.monotonic() < deadline, said
                time.sleep(0.1)
            started = Server(folder, base)
            started.shell("s3.bucket.create -name records")
            started.shell("s3.bucket.create -name locked -withLock")
            yield started
        finally:
            weed.kill()


@contextmanager
def running(folder: Path) -> Iterator[psycopg.Connection[TupleRow]]:
    with servers.daybook(folder) as url, psycopg.connect(url, autocommit=True) as db:
        yield db


def add_rows(db: psycopg.Connection[TupleRow], count: int, size: int) -> None:
    for _ in range(count):
        db.execute("INSERT INTO scans VALUES (%s)", (random.randbytes(size),))


SMALLEST = ("--logs", "1", "--projections", "1")
HISTORY = "SELECT *, _position, _time FROM scans"


def test_a_cluster_comes_back_from_a_bucket(server: Server, tmp_path: Path) -> None:
    old, new, url = tmp_path / "old", tmp_path / "new", "s3://records/pharmacy/main"
    backup = ("backup", "--config", old, "--to", url)
    with running(old) as db:
        db.execute("CREATE TABLE scans (image BYTEA)")
        add_rows(db, 20, 100)
        server.succeed(*backup)
        # More than one part, written by three commands at once.
        add_rows(db, 80, 500_000)
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda _: server.succeed(*backup), range(3)))
        rows = db.execute(HISTORY).fetchall()
    server.succeed("verify", "--data", old / "log1", "--log", url)
    for node in ("log1", "proj1"):
        shutil.rmtree(old / node)

    assert "keys signed" in server.succeed("verify", "--data", url, "--keys", old / "cluster.toml")
    port = ("--base-port", str(servers.reserve_ports()))
    server.succeed("restore", "--from", url, "--keys", old, "--dir", new, *SMALLEST, *port)
    with running(new) as db:
        assert db.execute(HISTORY).fetchall() == rows
        server.refuse("is of cluster", "backup", "--config", new, "--to", url)

    first = "part-00000000000000000001"
    server.shell(f"fs.rm /buckets/records/pharmacy/main/{first}")
    server.refuse(f"{first} is missing", "verify", "--data", url)


def test_wrong_settings_are_refused(server: Server) -> None:
    verify = ("verify", "--data", "s3://records/nothing")
    server.refuse("holds no backup", *verify)
    server.refuse("403", *verify, AWS_SECRET_ACCESS_KEY="wrong")
    server.refuse("set AWS_SECRET_ACCESS_KEY", *verify, AWS_SECRET_ACCESS_KEY="")
    server.refuse("set AWS_ACCESS_KEY_ID", *verify, AWS_ACCESS_KEY_ID="")
    server.refuse("must start with https://", *verify, AWS_ALLOW_HTTP="")


Reply = Callable[[BaseHTTPRequestHandler], None]


@contextmanager
def mock(reply: Reply) -> Iterator[str]:
    """An HTTP server on loopback, and its URL."""
    methods = {f"do_{method}": reply for method in ("GET", "PUT", "POST", "DELETE")}
    handler = type("Handler", (BaseHTTPRequestHandler,), methods)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as listening:
        Thread(target=listening.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{listening.server_port}"
        finally:
            listening.shutdown()


def answer(request: BaseHTTPRequestHandler, status: int, body: bytes = b"", **more: str) -> None:
    request.send_response(status)
    for name, value in ({"Content-Length": str(len(body))} | more).items():
        request.send_header(name, value)
    request.end_headers()
    request.wfile.write(body)


def body_of(request: BaseHTTPRequestHandler) -> bytes:
    return request.rfile.read(int(request.headers.get("Content-Length", 0)))


def pass_on(server: Server, request: BaseHTTPRequestHandler, body: bytes) -> Callable[[], None]:
    """Has the real server carry out a request. Returns what sends its reply."""
    bucket = http.client.HTTPConnection("127.0.0.1", server.base + 6)
    bucket.request(request.command, request.path, body, dict(request.headers))
    reply = bucket.getresponse()
    names = ("ETag", "Last-Modified", "Content-Range")
    kept = {name: it for name in names if (it := reply.getheader(name))}
    content = reply.read()
    bucket.close()
    return lambda: answer(request, reply.status, content, **kept)


def refuse_with(request: BaseHTTPRequestHandler, status: int, code: str) -> None:
    answer(request, status, f"<Error><Code>{code}</Code></Error>".encode())


def reset(request: BaseHTTPRequestHandler) -> None:
    request.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    os.close(request.connection.detach())


def test_a_redirect_is_not_followed(server: Server) -> None:
    reached: list[str] = []

    def note(request: BaseHTTPRequestHandler) -> None:
        reached.append(request.path)
        answer(request, 404)

    with (
        mock(note) as elsewhere,
        mock(lambda request: answer(request, 307, Location=elsewhere + request.path)) as endpoint,
    ):
        settings = {"AWS_ENDPOINT_URL": endpoint, "AWS_SESSION_TOKEN": "token"}
        done = server.daybook("verify", "--data", "s3://records/moved", **settings)
    assert not reached
    assert done.returncode == 1 and "307" in done.stderr, done.stderr


def test_writes_suit_object_lock(server: Server, tmp_path: Path) -> None:
    checksums: list[tuple[str | None, str]] = []

    def empty_bucket(request: BaseHTTPRequestHandler) -> None:
        if request.command == "PUT":
            body = request.rfile.read(int(request.headers["Content-Length"]))
            digest = base64.b64encode(hashlib.sha256(body).digest()).decode()
            checksums.append((request.headers["x-amz-checksum-sha256"], digest))
            answer(request, 403)
        elif "list-type" in request.path:
            answer(request, 200, b"<ListBucketResult></ListBucketResult>")
        else:
            answer(request, 404)

    old, url = tmp_path / "old", "s3://locked/pharmacy"
    backup = ("backup", "--config", old, "--to", url)
    with running(old) as db:
        with mock(empty_bucket) as endpoint:
            server.refuse("403", *backup, AWS_ENDPOINT_URL=endpoint)
        db.execute("CREATE TABLE scans (image BYTEA)")
        for _ in range(2):
            add_rows(db, 5, 100)
            server.succeed(*backup)
    assert checksums and all(sent == due for sent, due in checksums), checksums
    server.succeed("verify", "--data", old / "log1", "--log", url)


def test_a_stalled_write_of_head_does_not_move_it_back(server: Server, tmp_path: Path) -> None:
    old, url = tmp_path / "old", "s3://records/stalled"
    backup = ("backup", "--config", old, "--to", url)
    overtaken: list[str] = []

    def stall_then_cut_off(request: BaseHTTPRequestHandler) -> None:
        if overtaken:
            return answer(request, 403)
        body = body_of(request)
        is_put_of_head = request.command == "PUT" and request.path.endswith("/head")
        is_probe = "If-None-Match" in request.headers or request.headers["If-Match"] == f'"{0:032}"'
        if is_put_of_head and not is_probe:
            add_rows(db, 1, 100)
            overtaken.append(server.succeed(*backup))
        pass_on(server, request, body)()

    with running(old) as db, mock(stall_then_cut_off) as endpoint:
        db.execute("CREATE TABLE scans (image BYTEA)")
        server.refuse("403", *backup, AWS_ENDPOINT_URL=endpoint)
    assert overtaken
    folder = "/buckets/records/stalled"
    last = max(name for name in server.shell(f"fs.ls {folder}").split() if name.startswith("part-"))
    server.shell(f"fs.rm {folder}/{last}")
    server.refuse(f"{last} is missing", "verify", "--data", url)


def test_a_server_that_ignores_if_match_is_refused(server: Server, tmp_path: Path) -> None:
    old = tmp_path / "old"

    def careless(request: BaseHTTPRequestHandler) -> None:
        reply = pass_on(server, request, body_of(request))
        answer(request, 200, ETag='"any"') if "If-Match" in request.headers else reply()

    with running(old), mock(careless) as endpoint:
        backup = ("backup", "--config", old, "--to", "s3://records/careless")
        server.refuse("If-Match", *backup, AWS_ENDPOINT_URL=endpoint)


FAULTS = [
    *(("PUT", it) for it in ("reset", "reset after", "timeout", "slow down", "silence")),
    *(("GET", it) for it in ("reset", "slow down", "silence", "absent", "garbled")),
]


@pytest.mark.parametrize(("method", "fault"), FAULTS)
def test_passing_faults_are_ridden_out(
    server: Server, tmp_path: Path, method: str, fault: str
) -> None:
    old, url = tmp_path / "old", f"s3://records/faults/{method}-{fault.replace(' ', '-')}"
    struck: list[float] = []
    ended = Event()

    def faulty(request: BaseHTTPRequestHandler) -> None:
        body = body_of(request)
        is_on = not struck or (fault == "slow down" and time.monotonic() < struck[0] + 5)
        if not (is_on and request.command == method and "/part-" in request.path):
            return pass_on(server, request, body)()
        struck.append(time.monotonic())
        match fault:
            case "reset":
                reset(request)
            case "reset after":
                pass_on(server, request, body)
                reset(request)
            case "timeout":
                refuse_with(request, 400, "RequestTimeout")
            case "slow down":
                refuse_with(request, 503, "SlowDown")
            case "silence":
                ended.wait()
            case "absent":
                refuse_with(request, 404, "NoSuchKey")
            case "garbled":
                answer(request, 200, b"other bytes")

    commands: list[tuple[str | Path, ...]] = [("backup", "--config", old, "--to", url)]
    commands += [("verify", "--data", url, "--keys", old)] * (method == "GET")
    with running(old), mock(faulty) as endpoint:
        try:
            for command in commands:
                struck.clear()
                done = server.daybook(*command, AWS_ENDPOINT_URL=endpoint)
                assert struck and (done.returncode, done.stderr) == (0, "")
        finally:
            ended.set()
    server.succeed("verify", "--data", url, "--keys", old)


def test_a_large_file_whose_reply_is_lost_is_found(server: Server, tmp_path: Path) -> None:
    """SeaweedFS hangs up on a large write to a taken name, so sending it again tells nothing."""
    old, url, taken = tmp_path / "old", "s3://records/unanswered", set[str]()

    def hang_up(request: BaseHTTPRequestHandler) -> None:
        body = body_of(request)
        if len(body) < 500_000:
            return pass_on(server, request, body)()
        if request.path not in taken:
            taken.add(request.path)
            pass_on(server, request, body)
        reset(request)

    with running(old) as db, mock(hang_up) as endpoint:
        db.execute("CREATE TABLE scans (image BYTEA)")
        add_rows(db, 4, 500_000)
        done = server.daybook("backup", "--config", old, "--to", url, AWS_ENDPOINT_URL=endpoint)
        assert taken and (done.returncode, done.stderr) == (0, "")
    server.succeed("verify", "--data", old / "log1", "--log", url)


@pytest.mark.parametrize("cold", [1, 3])
def test_cold_parts_stop_no_backup(server: Server, tmp_path: Path, cold: int) -> None:
    old, url = tmp_path / "old", f"s3://records/cold{cold}"
    backup = ("backup", "--config", old, "--to", url)
    listings: list[str] = []

    def glacier(request: BaseHTTPRequestHandler) -> None:
        listings.extend([request.path] * ("list-type" in request.path))
        if request.command == "GET" and request.path.rsplit("/", 1)[-1] in parts[:cold]:
            return refuse_with(request, 403, "InvalidObjectState")
        pass_on(server, request, body_of(request))()

    with running(old) as db, mock(glacier) as endpoint:
        db.execute("CREATE TABLE scans (image BYTEA)")
        for _ in range(3):
            add_rows(db, 1, 100)
            server.succeed(*backup)
        names = server.shell(f"fs.ls /buckets/records/cold{cold}").split()
        parts = sorted(name for name in names if name.startswith("part-"))
        add_rows(db, 1, 100)
        done = server.daybook(*backup, AWS_ENDPOINT_URL=endpoint)
        assert done.returncode == 0 and f"{cold} parts are in cold storage" in done.stderr
        assert "mended" not in done.stderr and all("start-after" in it for it in listings)
        verify = ("verify", "--data", url, "--keys", old)
        server.refuse("in cold storage", *verify, AWS_ENDPOINT_URL=endpoint)
    server.succeed(*verify)


def test_an_encryption_header_is_sent_if_asked_for(server: Server, tmp_path: Path) -> None:
    headers: list[str | None] = []

    def strict(request: BaseHTTPRequestHandler) -> None:
        if request.command == "PUT":
            headers.append(request.headers["x-amz-server-side-encryption"])
            body_of(request)
            return answer(request, 403)
        pass_on(server, request, b"")()

    backup = ("backup", "--config", tmp_path / "old", "--to", "s3://records/strict")
    with running(tmp_path / "old"), mock(strict) as endpoint:
        settings = {"AWS_ENDPOINT_URL": endpoint, "AWS_SERVER_SIDE_ENCRYPTION": "AES256"}
        server.refuse("403", *backup, **settings)
    assert headers == ["AES256"]


def give_nodes(monkeypatch: pytest.MonkeyPatch, environment: dict[str, str]) -> None:
    """Clusters started from now on get these settings for S3, and none of the caller's."""
    for name in [it for it in os.environ if it.startswith("AWS_") or it.upper().endswith("_PROXY")]:
        monkeypatch.delenv(name)
    for name, value in environment.items():
        monkeypatch.setenv(name, value)


def until(is_so: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not is_so():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def archive_status(server: Server, cluster: Path) -> Any:
    return json.loads(server.succeed("archive", "status", "--json", "--config", cluster))


def await_archived(server: Server, cluster: Path) -> int:
    commit: int = archive_status(server, cluster)["commit_position"]
    until(lambda: archive_status(server, cluster)["archived_position"] >= commit)
    return commit


def answers_at(db: psycopg.Connection[TupleRow], position: int) -> list[list[TupleRow]]:
    queries = [
        f"SELECT md5(image), _position, _time FROM scans AS OF POSITION {position} ORDER BY 2",
        f"SELECT position, md5(bytes) FROM daybook.log WHERE position <= {position}",
    ]
    return [db.execute(query.encode()).fetchall() for query in queries]


def test_an_archive_goes_on_if_the_server_hangs_up_on_a_part_that_it_has(
    server: Server, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A part's first reply is lost. Its name is then taken, and that refusal comes as a reset."""
    cluster, stored = tmp_path / "cluster", set[str]()

    def hang_up(request: BaseHTTPRequestHandler) -> None:
        body = body_of(request)
        if "/part-" not in request.path or len(body) < 1 << 20:
            return pass_on(server, request, body)()
        if request.path not in stored:
            stored.add(request.path)
            pass_on(server, request, body)
        reset(request)

    with mock(hang_up) as endpoint:
        give_nodes(monkeypatch, server.environment() | {"AWS_ENDPOINT_URL": endpoint})
        with (
            servers.daybook(cluster, 1, 2) as address,
            psycopg.connect(address, autocommit=True) as db,
        ):
            db.execute("CREATE TABLE scans (image BYTEA)")
            server.succeed("archive", "set", "s3://records/taken", "--config", cluster)
            # A writer finds an archive's first part by listing, and no later one.
            await_archived(server, cluster)
            add_rows(db, 80, 500_000)
            until(lambda: stored)
            add_rows(db, 1, 100)
            await_archived(server, cluster)


@pytest.mark.parametrize("bucket", ["records", "locked"])
def test_a_site_is_lost_under_load_after_an_outage_and_comes_back(
    server: Server, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, bucket: str
) -> None:
    """Every 20th request fails, and the locked bucket refuses every deletion too."""
    old, new, url = tmp_path / "old", tmp_path / "new", f"s3://{bucket}/continuous"
    is_out, deletions, leaks, saved = Event(), list[bytes](), list[str](), list[int]()
    secret, chance, has_small_part = b"warfarin 5 mg, for Ada", random.Random(1), Event()

    def unsteady(request: BaseHTTPRequestHandler) -> None:
        body = body_of(request)
        deletions.extend([request.path.encode() + body] * (request.command in ("POST", "DELETE")))
        leaks.extend([request.path] * (secret in body))
        if is_out.is_set() or (request.command in ("POST", "DELETE") and bucket == "locked"):
            return refuse_with(request, 403, "AccessDenied")
        match chance.randrange(60):
            case 0:
                reset(request)
            case 1:
                pass_on(server, request, body)
                reset(request)
            case 2:
                refuse_with(request, 503, "SlowDown")
            case _:
                pass_on(server, request, body)()
                if request.command == "PUT" and "/recent/" in request.path:
                    has_small_part.set()

    def load(address: str) -> None:
        with psycopg.connect(address, autocommit=True) as db, suppress(psycopg.OperationalError):
            while True:
                db.execute("INSERT INTO scans VALUES (%s)", [secret + random.randbytes(200)])
                saved.append(int(db.info.parameter_status("daybook.position") or 0))
                time.sleep(0.005)

    with mock(unsteady) as endpoint, ThreadPoolExecutor() as pool:
        give_nodes(monkeypatch, server.environment() | {"AWS_ENDPOINT_URL": endpoint})
        with servers.daybook(old, 3, 2) as address, psycopg.connect(address, autocommit=True) as db:
            db.execute("CREATE TABLE scans (image BYTEA)")
            server.succeed("archive", "set", url, "--config", old)
            writers = [pool.submit(load, address) for _ in range(3)]
            until(lambda: saved)
            positions = [await_archived(server, old)]
            # Without one, the next join leaves nothing to delete.
            until(has_small_part.is_set)
            is_out.set()
            until(lambda: "403" in str(archive_status(server, old)["advice"]))
            count = len(saved)
            until(lambda: len(saved) > count + 100)
            is_out.clear()
            add_rows(db, 80, 500_000)
            positions.append(await_archived(server, old))
            until(lambda: deletions)
            for _ in range(3):
                server.succeed("archive", "snapshot", "--config", old)
            until(lambda: any(b"snapshots/" in body for body in deletions))
            until(lambda: bucket == "locked" or any(b"store/" in body for body in deletions))
            positions.append(await_archived(server, old))
            until(lambda: not archive_status(server, old)["advice"])
            assert archive_status(server, old)["archives"][0]["mended_files"] == 0
            answers = [answers_at(db, position) for position in positions]
            assert not any(writer.done() for writer in writers)
            for node in json.loads(server.succeed("status", "--json", "--config", old))["nodes"]:
                os.kill(node["pid"], signal.SIGKILL)
    for node in ("log1", "log2", "log3", "proj1", "proj2"):
        shutil.rmtree(old / node)

    assert not leaks
    give_nodes(monkeypatch, server.environment())
    server.succeed("verify", "--data", url, "--keys", old)
    port = ("--base-port", str(servers.reserve_ports()))
    said = server.succeed("restore", "--from", url, "--keys", old, "--dir", new, *SMALLEST, *port)
    assert "started from the snapshot" in said
    end = int(said.split("restored cluster")[1].split()[3])
    with running(new) as db:
        assert [answers_at(db, position) for position in positions] == answers
        found = {position for (position,) in db.execute("SELECT _position FROM scans")}
        assert {position for position in saved if position <= end} <= found
        assert archive_status(server, new)["archives"] == []


def test_set_fails_if_the_projections_cannot_reach_the_bucket(
    server: Server, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    old, words = tmp_path / "old", ("archive", "set", "s3://records/unreached", "--config")
    give_nodes(monkeypatch, server.environment() | {"AWS_SECRET_ACCESS_KEY": ""})
    with running(old):
        done = server.daybook(*words, old)
        assert done.returncode == 1 and "set AWS_SECRET_ACCESS_KEY" in done.stdout, done
    give_nodes(monkeypatch, server.environment())
    with running(old):
        await_archived(server, old)


def test_trimmed_entries_come_from_whichever_bucket_answers(
    server: Server, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster, safe, faults = tmp_path / "cluster", tmp_path / "safe", dict[str, str]()
    urls = ["s3://records/trimmed", "s3://locked/trimmed"]

    def faulty(request: BaseHTTPRequestHandler) -> None:
        body, bucket = body_of(request), request.path.split("?")[0].split("/")[1]
        until(lambda: faults.get(bucket) != "silent")
        if faults.get(bucket) == "empty":
            return refuse_with(request, 404, "NoSuchKey")
        with suppress(ConnectionError):
            pass_on(server, request, body)()

    def floors() -> list[int]:
        nodes = json.loads(server.succeed("status", "--json", "--config", cluster))["nodes"]
        return [node["trim"]["floor_position"] for node in nodes if node["role"] == "log"]

    with mock(faulty) as endpoint:
        give_nodes(monkeypatch, server.environment() | {"AWS_ENDPOINT_URL": endpoint})
        with servers.daybook(cluster, 3, 1) as url, psycopg.connect(url, autocommit=True) as db:
            db.execute("CREATE TABLE scans (image BYTEA)")
            add_rows(db, 40, 200_000)
            position = archive_status(server, cluster)["commit_position"]
            answers = answers_at(db, position)
            server.succeed("archive", "set", *urls, "--config", cluster)
            shutil.copytree(cluster / "keys/operator", safe / "keys/operator")
            shutil.copy(cluster / "cluster.toml", safe)
            server.succeed("archive", "trim", "--keep-mib=0", "--keys", safe, "--config", cluster)
            # So much that the first entries leave the replicas' memory too.
            add_rows(db, 160, 500_000)
            until(lambda: min(floors()) >= position)

            faults.update(records="empty", locked="empty")
            with pytest.raises(psycopg.DatabaseError) as refusal:
                answers_at(db, position)
            assert refusal.value.sqlstate == "YD003"
            until(lambda: "stopped trimming" in str(archive_status(server, cluster)["advice"]))

            faults.update(records="silent", locked="")
            add_rows(db, 10, 100)
            db.execute("SELECT daybook.checkpoint()")
            db.execute("SET daybook.wait_limit = '100s'")
            assert answers_at(db, position) == answers

            # The nodes alone find it silent, and it can be left all the same.
            successor = ("s3://locked/third", "--config", cluster)
            server.refuse("the settings are saved", "archive", "set", *urls, *successor)
            server.succeed("archive", "set", urls[1], *successor)
            faults.clear()
            until(lambda: not archive_status(server, cluster)["advice"])


def test_a_cache_reads_ranges_of_a_slow_bucket_and_gives_up_on_a_silent_one(
    server: Server, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster, port, ranges = tmp_path / "cluster", servers.reserve_ports(), list[str]()
    fault, images = "", "SELECT md5(image), _position FROM scans ORDER BY 2"

    def slow(request: BaseHTTPRequestHandler) -> None:
        body = body_of(request)
        time.sleep(0.06)
        until(lambda: fault != "silent")
        if fault == "empty":
            return refuse_with(request, 404, "NoSuchKey")
        if request.command == "GET" and "/store/" in request.path:
            ranges.append(request.headers.get("Range", ""))
        with suppress(ConnectionError):
            pass_on(server, request, body)()

    with mock(slow) as endpoint:
        give_nodes(monkeypatch, server.environment() | {"AWS_ENDPOINT_URL": endpoint})
        with servers.daybook(cluster, 1, 3) as url, psycopg.connect(url, autocommit=True) as db:
            db.execute("CREATE TABLE scans (image BYTEA)")
            add_rows(db, 40, 200_000)
            wanted = db.execute(images).fetchall()
            server.succeed("archive", "set", "s3://records/cached", "--config", cluster)
            server.succeed(
                "member", "--config", cluster, "add", f"127.0.0.1:{port}", "--cache-mib=1"
            )
            server.succeed("archive", "snapshot", "--config", cluster)
        with (
            servers.daybook(cluster) as url,
            psycopg.connect(url, host="127.0.0.1", port=port, autocommit=True) as db,
        ):
            for node in json.loads(server.succeed("status", "--json", "--config", cluster))[
                "nodes"
            ]:
                if node["role"] == "projection" and not node["cache"]:
                    os.kill(node["pid"], signal.SIGKILL)
            ranges.clear()
            assert db.execute(images).fetchall() == wanted
            assert ranges
            assert all(ranges), "it read a whole piece"
            for kind in ("empty", "silent"):
                fault = kind
                with pytest.raises(psycopg.DatabaseError) as refusal:
                    db.execute(images).fetchall()
                assert refusal.value.sqlstate == "YD003"
            fault = ""
            assert db.execute(images).fetchall() == wanted

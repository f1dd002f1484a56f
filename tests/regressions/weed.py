"""A SeaweedFS of the script's own, on loopback. It sets the AWS_ variables for all that the script starts."""

import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Self

from rig import free_base_port, wait_for


class Weed:
    def __enter__(self) -> Self:
        self.folder, self.base = Path(tempfile.mkdtemp(prefix="daybook-weed-")), free_base_port()
        keys = [{"accessKey": "test-key", "secretKey": "test-secret"}]
        identity = {"name": "test", "credentials": keys, "actions": ["Admin", "Read", "Write"]}
        (self.folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
        self.endpoint = f"http://127.0.0.1:{self.base + 6}"
        os.environ.update(
            AWS_ACCESS_KEY_ID="test-key",
            AWS_SECRET_ACCESS_KEY="test-secret",
            AWS_ENDPOINT_URL_S3=self.endpoint,
            AWS_ALLOW_HTTP="true",
        )
        self.start()
        self.shell("s3.bucket.create -name records")
        return self

    def start(self) -> None:
        flags = ["-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3"]
        flags += ["-s3.config=s3.json", "-s3.port.iceberg=0", "-master.volumeSizeLimitMB=256"]
        flags += ["-volume.max=50", "-volume.minFreeSpace=100MiB"]
        flags += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
        for index, name in enumerate(("master", "volume", "filer", "s3")):
            port = self.base + 2 * index
            flags += [f"-{name}.port={port}", f"-{name}.port.grpc={port + 1}"]
        command = ["setpriv", "--pdeathsig", "KILL", os.environ.get("WEED", "weed"), "server"]
        log = self.folder / "weed.log"
        with log.open("w") as out:
            self.process = subprocess.Popen(
                command + flags, cwd=self.folder, stdout=out, stderr=out
            )
        wait_for("the S3 server", lambda: "Start Seaweed S3 API Server" in log.read_text())

    def shell(self, line: str) -> str:
        master = f"-master=127.0.0.1:{self.base}.{self.base + 1}"
        command = [os.environ.get("WEED", "weed"), "shell", master]
        return subprocess.check_output(
            command, input=line, text=True, cwd=self.folder, stderr=subprocess.DEVNULL, timeout=60
        )

    def put(self, key: str, content: str) -> None:
        """`key` is percent-encoded, and starts with the bucket. `@FILE` sends that file."""
        command = [
            "curl",
            "-sf",
            "--retry",
            "6",
            "--noproxy",
            "*",
            "-X",
            "PUT",
            "--data-binary",
            content,
        ]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "-u", "test-key:test-secret"]
        command += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        command += ["-H", "Content-Type: application/octet-stream"]
        subprocess.run([*command, f"{self.endpoint}/{key}"], check=True, timeout=60)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def __exit__(self, *_: object) -> None:
        self.kill()
        shutil.rmtree(self.folder, ignore_errors=True)

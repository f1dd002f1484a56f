"""A cluster of real processes, and the ways to break the nodes that run on this machine."""

import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from network import Network
from record import Mark, add_mark
from recorder import health

PORT = 7400
#: A machine that has no node at first.
SPARE = "spare"
#: For an operator's command, with its repeats.
COMMAND_SECONDS = 180


def node_names(logs: int, projections: int) -> list[str]:
    return [f"log{n + 1}" for n in range(logs)] + [f"proj{n + 1}" for n in range(projections)]


class Cluster:
    def __init__(self, binary: Path, folder: Path, network: Network, record: Path | None) -> None:
        self.binary, self.folder, self.network, self.record = binary, folder, network, record
        self.names = [name for name in network.hosts if name != SPARE]
        self.logs = [name for name in self.names if name.startswith("log")]
        self.projections = [name for name in self.names if name.startswith("proj")]
        #: Each node's program. `binary` is the one that runs commands.
        self.builds = dict.fromkeys(self.names, binary)
        #: How often a node has ended without being told to.
        self.deaths = 0
        self._running: dict[str, subprocess.Popen[bytes]] = {}
        self._markers = tempfile.TemporaryDirectory(dir="/dev/shm")
        if not folder.exists():
            subprocess.check_output([binary, "init", "--dir", folder, *self.layout()])
        (folder / "output").mkdir(exist_ok=True)
        self._shims: list[str] = []
        self.preload("slow_disk")
        for name in network.here:
            if (bundle := folder / "bundles" / f"{name}.tar.gz").exists():
                shutil.unpack_archive(bundle, folder)
                bundle.unlink()

    def preload(self, shim: str) -> None:
        self._shims.append(str(self.folder.resolve() / f"{shim}.so"))
        source = Path(__file__).parent / f"{shim}.c"
        subprocess.check_output(["cc", "-shared", "-fPIC", "-o", self._shims[-1], source])

    def environment(self, name: str) -> dict[str, str]:
        return {"LD_PRELOAD": " ".join(self._shims), "SLOW_DISK": str(self._slow_disk_flag(name))}

    def output(self, name: str) -> Path:
        return self.folder / "output" / f"{name}.log"

    def mark(
        self, kind: str, disks: list[str] | None = None, alone: str = "", clock_error: float = 0
    ) -> None:
        if self.record:
            add_mark(self.record, Mark(time.monotonic(), kind, disks or [], alone, clock_error))

    def wait(self, seconds: float) -> None:
        time.sleep(seconds)

    def address(self, name: str) -> str:
        return f"{self.network.hosts[name]}:{PORT}"

    def layout(self) -> list[str]:
        logs, projections = map(self.address, self.logs), map(self.address, self.projections)
        return ["--log", *logs, "--projection", *projections]

    def leader(self) -> str:
        """The replica that leads in the latest term, or the first if none does."""
        pages = {name: health(self.address(name)) for name in self.logs}
        return max(pages, key=lambda name: pages[name]["term"] if pages[name].get("leader") else 0)

    def wait_until_serving(self, seconds: int) -> bool:
        command = [str(self.binary), "status", "--config", str(self.folder), "--wait", str(seconds)]
        status = subprocess.run(command, capture_output=True, text=True, check=False)
        if status.returncode:
            print(status.stdout, status.stderr)
        return status.returncode == 0

    def start(self, name: str) -> None:
        if name in self.network.here:
            self._running[name] = self.launch(self.builds[name], name, name)

    def launch(self, build: Path, name: str, host: str) -> subprocess.Popen[bytes]:
        command = [str(build), "node", "--config", str(self.folder), "--name", name]
        command += ["--threads", "2", "--marker-dir", f"{self._markers.name}/{name}"]
        with self.output(name).open("ab") as output:
            return subprocess.Popen(
                self.network.prefix(host) + command,
                stdout=output,
                stderr=output,
                env=os.environ | self.environment(host),
            )

    def insist(self, *words: object) -> None:
        """Runs an operator's command, again and again while faults make it fail."""
        command = [str(word) for word in (self.binary, *words, "--config", self.folder)]
        deadline = time.monotonic() + COMMAND_SECONDS
        while (done := subprocess.run(command, capture_output=True, check=False)).returncode:
            print(" ", *words, done.stderr.decode().strip(), flush=True)
            if time.monotonic() > deadline:
                raise TimeoutError(f"{command} failed for {COMMAND_SECONDS} s")
            time.sleep(1)

    def hand_over(self, name: str) -> None:
        command = [str(self.binary), "lead", "--config", str(self.folder), name]
        subprocess.run(command, capture_output=True, check=False)

    def _slow_disk_flag(self, name: str) -> Path:
        return self.folder / f"{name}.slow"

    def slow_disk(self, name: str) -> None:
        self._slow_disk_flag(name).touch()

    def send(self, name: str, number: signal.Signals) -> None:
        if name in self._running:
            self._running[name].send_signal(number)

    def stop(self, names: list[str], number: signal.Signals = signal.SIGKILL) -> None:
        """Signals them all at once, and waits for them to end."""
        self._note_deaths()
        processes = [self._running.pop(name) for name in names if name in self._running]
        for process in processes:
            process.send_signal(number)
        for process in processes:
            process.wait(timeout=60)

    def has_cause_to_end(self, name: str) -> bool:
        return False

    def _note_deaths(self) -> None:
        for name, process in list(self._running.items()):
            if process.poll() is None:
                continue
            del self._running[name]
            if not self.has_cause_to_end(name):
                print(f"VIOLATION {name} ended by itself, with {process.returncode}", flush=True)
                self.deaths += 1

    def heal(self) -> None:
        self._note_deaths()
        self.network.heal()
        for name in self.names:
            self._slow_disk_flag(name).unlink(missing_ok=True)
            self.send(name, signal.SIGCONT)
            if name not in self._running:
                self.start(name)

    def forget_marker(self, name: str) -> None:
        """What a reboot does to a stopped log replica."""
        shutil.rmtree(f"{self._markers.name}/{name}", ignore_errors=True)

    def wipe(self, name: str) -> None:
        shutil.rmtree(self.folder / name, ignore_errors=True)

    def save(self, name: str) -> None:
        """Copies a stopped node's data folder, for `roll_back`."""
        if name in self.network.here:
            shutil.copytree(self.folder / name, self.folder / f"{name}.old")

    def roll_back(self, name: str) -> None:
        self.wipe(name)
        if name in self.network.here:
            (self.folder / f"{name}.old").rename(self.folder / name)

    def damage(self, name: str, chance: random.Random) -> None:
        """Cuts short one of a stopped node's files of records, or overwrites some of it."""
        files = sorted((self.folder / name).iterdir())
        path = chance.choice(
            [path for path in files if path.suffix in (".run", ".open", ".sealed")]
        )
        size = path.stat().st_size
        with path.open("r+b") as file:
            if chance.random() < 0.5:
                file.truncate(size // 2)
            else:
                file.seek(chance.randrange(size))
                file.write(chance.randbytes(64))

    def close(self) -> None:
        self.stop(self.names)
        self._markers.cleanup()

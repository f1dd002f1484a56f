"""Two archives on disks of their own, from which the log is trimmed, and the ways to break them."""

import random
import shutil
import subprocess
from collections import deque
from collections.abc import Iterable
from pathlib import Path

from cluster import Cluster
from record import LogRow

DISK_BYTES = 4 << 30


def _mount(*words: object) -> None:
    subprocess.run(["mount", *map(str, words)], check=True)


class Archives:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.disks = [cluster.folder.resolve().with_name(f"archive{n}") for n in (1, 2)]
        self.places = [disk / "log" for disk in self.disks]
        #: The operator's copy of the keys.
        self.safe = cluster.folder.resolve().with_name("safe")
        self._hidden: set[Path] = set()
        self._decayed: set[Path] = set()

    def begin(self) -> None:
        for disk in self.disks:
            disk.mkdir()
            _mount("-t", "tmpfs", "-o", f"size={DISK_BYTES}", "archive", disk)
        self.cluster.insist("archive", "set", *self.places)
        shutil.copytree(self.cluster.folder / "keys", self.safe / "keys")
        shutil.copy(self.cluster.folder / "cluster.toml", self.safe)
        self.cluster.insist("archive", "trim", "--keep-mib", 1, "--keys", self.safe)
        self.cluster.insist("archive", "snapshot")

    def hide(self, disk: Path) -> None:
        """As a mount that is lost."""
        if disk not in self._hidden:
            _mount("-t", "tmpfs", "-o", "ro", "nothing", disk)
            self._hidden.add(disk)

    def fill(self, disk: Path) -> None:
        """A disk cannot be made smaller than what it holds, which may have just grown."""
        while disk not in self._hidden:
            resize = ["mount", "-o", f"remount,size={shutil.disk_usage(disk).used + 1}", str(disk)]
            if subprocess.run(resize, capture_output=True, check=False).returncode == 0:
                return

    def decay(self, chance: random.Random) -> None:
        """The first archive loses a file, or a byte of one. The second has the only other copy."""
        own = random.Random(chance.random())
        # A name with `#` is a draft's.
        files = {it for it in self.places[0].rglob("*") if it.is_file() and "#" not in it.name}
        for path in own.sample(sorted(files - self._decayed), len(files - self._decayed)):
            try:
                if (size := path.stat().st_size) < 1000:
                    continue
                if own.random() < 0.5:
                    path.unlink()
                else:
                    with path.open("r+b") as file:
                        file.seek(own.randrange(size))
                        file.write(b"\xa5")
            except FileNotFoundError:
                continue
            self._decayed.add(path)
            return

    def heal(self) -> None:
        while self._hidden:
            subprocess.run(["umount", "--lazy", self._hidden.pop()], check=True)
        for disk in self.disks:
            _mount("-o", f"remount,size={DISK_BYTES}", disk)

    def check(self, log: Iterable[LogRow]) -> list[str]:
        """The archive that never decays must verify, and restore this whole log."""
        self.cluster.insist("archive", "snapshot")
        last = deque(log, 1).pop()
        restored = self.cluster.folder.with_name("restored")
        try:
            self._run("verify", "--data", self.places[1])
            flags = ["--dir", restored, "--position", last.position, *self.cluster.layout()]
            said = self._run("restore", "--from", self.places[1], *flags)
        except subprocess.CalledProcessError as error:
            return [f"{error.cmd} failed: {error.output}"]
        shutil.rmtree(restored)
        return [f"the archive restores another log: {said}"] * (last.hash not in said)

    def _run(self, *words: object) -> str:
        command = [str(word) for word in (self.cluster.binary, *words, "--keys", self.safe)]
        return subprocess.check_output(command, stderr=subprocess.STDOUT, text=True)

"""A cluster whose disks fill, and forget what was not synced when their power fails."""

import random
import shutil
import struct
from collections.abc import Iterator
from pathlib import Path

from cluster import Cluster
from network import Network

SECTOR_BYTES = 512
NOTE = struct.Struct("3q")


def notes_in(data: bytes) -> Iterator[tuple[int, bytes, int]]:
    """Each write's offset, what it replaced, and the file's size before it, oldest first."""
    start = 0
    while start + NOTE.size <= len(data):
        offset, length, size = NOTE.unpack_from(data, start)
        start += NOTE.size + length
        # The write of a note that is cut short never began.
        if start <= len(data):
            yield offset, data[start - length : start], size


def undo(path: Path, notes: list[tuple[int, bytes, int]], chance: random.Random) -> int:
    """Takes each sector back to some moment since the last sync. Gives how many that changed."""
    data, share = bytearray(path.read_bytes()), chance.choice((1, 1, 0.5, 0.1))
    writes_kept: dict[int, int] = {}
    changed = set()
    for number, (offset, old, _) in reversed(list(enumerate(notes))):
        last = min(offset + len(old), len(data))
        for sector in range(offset - offset % SECTOR_BYTES, last, SECTOR_BYTES):
            drawn = 0 if chance.random() < share else chance.randint(1, len(notes))
            start, end = max(sector, offset), min(sector + SECTOR_BYTES, last)
            piece = old[start - offset : max(start, end) - offset]
            if number >= writes_kept.setdefault(sector, drawn) and data[start:end] != piece:
                data[start:end] = piece
                changed.add(sector)
    if notes and chance.random() < 0.5:
        del data[notes[0][2] :]
    path.write_bytes(data)
    return len(changed)


class FrailCluster(Cluster):
    def __init__(self, binary: Path, folder: Path, network: Network, record: Path) -> None:
        super().__init__(binary, folder, network, record)
        self.preload("unsynced")
        self.lost_sectors = 0

    def _notes(self, name: str) -> Path:
        return Path(self._markers.name) / f"{name}-unsynced"

    def environment(self, name: str) -> dict[str, str]:
        self._notes(name).mkdir(exist_ok=True)
        folders = {"UNSYNCED": self._notes(name), "MARKERS": Path(self._markers.name).resolve()}
        return super().environment(name) | {key: str(path) for key, path in folders.items()}

    def cut_power(self, names: list[str], chance: random.Random) -> None:
        self.stop(names)
        for name in names:
            for path in (self.folder / name).rglob("*"):
                notes = self._notes(name) / f"{path.stat().st_dev}-{path.stat().st_ino}"
                if notes.exists() and path.is_file():
                    self.lost_sectors += undo(path, list(notes_in(notes.read_bytes())), chance)
            shutil.rmtree(self._notes(name), ignore_errors=True)
            self.forget_marker(name)

    def fill_disk(self, name: str) -> None:
        self._notes(name).with_suffix(".full").touch()

    def make_room(self, name: str) -> None:
        self._notes(name).with_suffix(".full").unlink(missing_ok=True)

    def start(self, name: str) -> None:
        """A node may refuse to start on a full disk."""
        self.make_room(name)
        super().start(name)

    def heal(self) -> None:
        for name in self.names:
            self.make_room(name)
        super().heal()

    def wipe(self, name: str) -> None:
        shutil.rmtree(self._notes(name), ignore_errors=True)
        super().wipe(name)

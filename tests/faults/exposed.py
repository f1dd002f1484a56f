"""A frail cluster whose clocks also go wrong, and whose syncs fail."""

import ctypes
import mmap
from pathlib import Path

from network import Network
from power import FrailCluster


class ExposedCluster(FrailCluster):
    def __init__(self, binary: Path, folder: Path, network: Network, record: Path) -> None:
        super().__init__(binary, folder, network, record)
        self.preload("clock")
        #: The nodes whose keys are being revoked.
        self.replaced: list[str] = []
        #: Nanoseconds. Each is stored at once, so a node never reads half of one.
        self._clock_errors: dict[str, ctypes.c_int64] = {}
        for name in network.hosts:
            self._clock_file(name).write_bytes(bytes(ctypes.sizeof(ctypes.c_int64)))
            with self._clock_file(name).open("r+b") as file:
                self._clock_errors[name] = ctypes.c_int64.from_buffer(mmap.mmap(file.fileno(), 0))

    def _clock_file(self, name: str) -> Path:
        return self.folder / f"{name}.clock"

    def _failing_flag(self, name: str) -> Path:
        return self.folder / f"{name}.failing"

    def environment(self, name: str) -> dict[str, str]:
        files = {"CLOCK_ERROR": self._clock_file(name), "FAILING_DISK": self._failing_flag(name)}
        return super().environment(name) | {key: str(path) for key, path in files.items()}

    def set_clock_error(self, name: str, seconds: float) -> None:
        self._clock_errors[name].value = round(seconds * 1e9)

    def fail_syncs(self, name: str) -> None:
        """Until it is started again."""
        self._failing_flag(name).touch()

    def has_cause_to_end(self, name: str) -> bool:
        is_failing = self._failing_flag(name).exists()
        return is_failing or name in self.replaced or super().has_cause_to_end(name)

    def start(self, name: str) -> None:
        self._failing_flag(name).unlink(missing_ok=True)
        super().start(name)

    def heal(self) -> None:
        self.stop([name for name in self.names if self._failing_flag(name).exists()])
        for name in self.names:
            self.set_clock_error(name, 0)
        super().heal()

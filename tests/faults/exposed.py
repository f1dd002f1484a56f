"""A frail cluster whose clocks also go wrong, and whose syncs fail."""

import ctypes
import mmap
import re
from pathlib import Path

from history import IO_ERROR
from network import Network
from power import FrailCluster

#: A process's last words.
SYNC_FAILED = re.compile(rf"^error: .*{IO_ERROR}", re.MULTILINE)
DISMISSED = re.compile(
    r"(^error: | stopping reason=)this key of \w+ has been revoked", re.MULTILINE
)


class ExposedCluster(FrailCluster):
    def __init__(self, binary: Path, folder: Path, network: Network, record: Path) -> None:
        super().__init__(binary, folder, network, record)
        self.preload("clock")
        #: The nodes whose keys are being revoked.
        self.replaced: list[str] = []
        #: Where the output of each node's latest process begins.
        self._output_starts: dict[str, int] = {}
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
        said = self.output(name).read_bytes()[self._output_starts[name] :].decode(errors="replace")
        may_fail = name in self.logs or " INFO started " not in said
        if may_fail and self._failing_flag(name).exists() and SYNC_FAILED.search(said):
            return True
        return name in self.replaced and DISMISSED.search(said) is not None

    def start(self, name: str) -> None:
        self.output(name).touch()
        self._output_starts[name] = self.output(name).stat().st_size
        self._failing_flag(name).unlink(missing_ok=True)
        super().start(name)

    def heal(self) -> None:
        self.stop([name for name in self.names if self._failing_flag(name).exists()])
        for name in self.names:
            self.set_clock_error(name, 0)
        super().heal()

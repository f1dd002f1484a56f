"""Has the log replicas trim, asks for snapshots throughout, and notes how far both have come."""

import json
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from threading import Event as Flag

from record import Event, Sink, now
from rig import Rig, sh

JOINED_WITHIN = 330  # Trimming waits for a joined part, which can take five minutes.


class Archivist:
    def __init__(self, rig: Rig, keep_mib: int) -> None:
        self._rig, self._stop, safe = rig, Flag(), rig.folder / "safe"
        sh(f"""mkdir {safe}; cd {rig.operator}
            cp -rp --parents cluster.toml keys/ca.crt keys/operator {safe}
            {rig.daybook} archive trim --config . --keep-mib {keep_mib} --keys {safe}""")
        self._asked = ThreadPoolExecutor(1).submit(lambda: list(self._snapshots()))

    def _snapshot(self) -> Event:
        t0, done, t1 = now(), self._rig.command("archive", "snapshot"), now()
        code = f"exit {done.returncode}" if done.returncode else ""
        try:
            status = json.loads(self._rig.command("archive", "status", "--json").stdout)
        except ValueError:
            status = {}
        args = [now(), status.get("snapshot_position"), status.get("archived_position")]
        return Event("published", "", t0, t1, code, -1, 0, args, done.stdout)

    def _snapshots(self) -> Iterator[Event]:
        while not self._stop.wait(15):
            yield self._snapshot()

    def floors(self, seconds: float = JOINED_WITHIN) -> Event:
        """Waits until every log replica has one."""
        t0, rig = now(), self._rig
        while True:
            floors = [rig.metric(log, "daybook_log_floor_position") for log in rig.logs]
            if all(floors) or now() > t0 + seconds:
                print("floors:", *floors, flush=True)
                return Event("floors", "", t0, now(), "", -1, 0, [], floors)
            time.sleep(0.5)

    def finish(self, sink: Sink) -> None:
        """Before the log is collected, which keeps only the hashes that the record cites."""
        self._stop.set()
        for event in (*self._asked.result(), self._snapshot(), self.floors(30)):
            sink.add(event)
        sink.close()

"""One machine's part in a run on separate machines. Needs root, and runs until it is stopped.

Every machine draws the same faults from the seed, keeps the same timetable, and does what concerns
its own node. The recorder's machine has no node: it marks the faults, and asks for the handovers.
"""

import argparse
import os
import random
import shutil
import signal
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from cluster import Cluster, node_names
from nemesis import Nemesis
from network import Network, OneMachine
from record import HEALED
from recorder import health
from runner import add_fault_options

#: How far the machines' clocks may differ.
SKEW_SECONDS = 0.05
#: What the timetable allows for work that only some machines have to do.
ASK_SECONDS, KILL_SECONDS, STOP_SECONDS, COPY_SECONDS, RECOVER_SECONDS = 0.4, 0.1, 3, 0.4, 3


class Machine(Cluster):
    def __init__(self, options: argparse.Namespace, network: Network) -> None:
        super().__init__(options.binary, options.dir, network, options.record)
        if self.record:
            self.record.mkdir(parents=True, exist_ok=True)
        os.sync()
        self._begin = time.monotonic() + options.begin - time.time()
        #: Seconds of the timetable that have passed. Every machine has the same.
        self.elapsed = 0.0
        self._clock_error = 0.0

    def wait(self, seconds: float) -> None:
        self.elapsed += seconds
        time.sleep(max(0.0, self._begin + self.elapsed - time.monotonic()))

    def mark(
        self, kind: str, disks: list[str] | None = None, alone: str = "", clock_error: float = 0
    ) -> None:
        """A fault is marked before any machine causes it, and a healing after."""
        late = time.monotonic() - self._begin - self.elapsed
        print(time.strftime("%T"), kind, disks or alone or "", f"{late:.2f} s late", flush=True)
        self.wait(SKEW_SECONDS)
        super().mark(kind, disks, alone, clock_error)
        self.wait(SKEW_SECONDS)

    def leader(self) -> str:
        leader = super().leader()
        self.wait(ASK_SECONDS)
        return leader

    def wait_until_serving(self, seconds: int) -> bool:
        self.wait(RECOVER_SECONDS)
        with ThreadPoolExecutor(len(self.names)) as pool:
            pages = list(pool.map(health, map(self.address, self.names)))
        self.wait(ASK_SECONDS)
        return all(page.get("state") == "serving" for page in pages)

    def hand_over(self, name: str) -> None:
        if self.record:
            threading.Thread(target=super().hand_over, args=(name,)).start()

    def stop(self, names: list[str], number: signal.Signals = signal.SIGKILL) -> None:
        super().stop(names, number)
        self.wait(KILL_SECONDS if number == signal.SIGKILL else STOP_SECONDS)

    def save(self, name: str) -> None:
        super().save(name)
        self.wait(COPY_SECONDS)

    def wipe(self, name: str) -> None:
        super().wipe(name)
        self.wait(KILL_SECONDS)

    def damage(self, name: str, chance: random.Random) -> None:
        """Draws from `chance` once, whatever the files are, so that all machines stay alike."""
        own = random.Random(chance.random())
        if name in self.network.here:
            super().damage(name, own)

    def move_clock(self, name: str, seconds: float) -> None:
        if name in self.network.here:
            self._clock_error += seconds
            time.clock_settime(time.CLOCK_REALTIME, time.time() + seconds)

    def fill_disk(self, name: str) -> None:
        if name in self.network.here:
            with suppress(OSError), (self.folder / "filler").open("wb", buffering=0) as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(self.folder).free - 2**22)
                filler.seek(0, os.SEEK_END)
                while filler.write(bytes(2**16)):
                    pass

    def heal(self) -> None:
        (self.folder / "filler").unlink(missing_ok=True)
        if self._clock_error:
            self.move_clock(self.network.here[0], -self._clock_error)
        super().heal()


class MachineNemesis(Nemesis):
    """Adds the faults that need a clock and a disk of the node's own."""

    def __init__(self, machine: Machine, seed: int, durations: list[float]) -> None:
        super().__init__(machine, seed, durations)
        self.machine = machine
        self.groups["usual"] += [self.jump_clock, self.fill_disk]

    def jump_clock(self) -> None:
        seconds = self.random.choice((-1, 1)) * self.random.choice((0.08, 10, 3000))
        self.machine.move_clock(self._one("jump-clock"), seconds)
        self._hold()

    def fill_disk(self) -> None:
        self.machine.fill_disk(self._one("fill-disk"))
        self.machine.wait(max(self.durations))


def torment(machine: Machine, options: argparse.Namespace) -> None:
    nemesis = MachineNemesis(machine, options.seed, options.durations)
    machine.wait(options.calm)
    for fault in nemesis.plan(nemesis.named(options.faults)):
        machine.wait(options.calm)
        if not machine.wait_until_serving(0):
            # To go on could empty a majority of the log's disks.
            print("VIOLATION not every node was serving before", fault.__name__, flush=True)
            return
        if machine.elapsed > options.seconds:
            return
        fault()
        machine.heal()
        machine.mark(HEALED)
        if options.upgrade_to:
            machine.wait(options.calm)
            nemesis.upgrade_one(options.upgrade_to)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_fault_options(parser)
    parser.add_argument("--dir", type=Path, required=True, help="a copy of what `init` made")
    parser.add_argument("--log", nargs="+", required=True, metavar="HOST")
    parser.add_argument("--projection", nargs="+", required=True, metavar="HOST")
    parser.add_argument(
        "--begin", type=float, required=True, help="Unix time; the nodes start then"
    )
    parser.add_argument(
        "--sites", type=int, default=1, help="to imitate, 50 ms of round trip apart"
    )
    part = parser.add_mutually_exclusive_group(required=True)
    part.add_argument("--name", help="this machine's node")
    part.add_argument("--record", type=Path, help="the recorder's folder")
    options = parser.parse_args()
    names = node_names(len(options.log), len(options.projection))
    addresses = map(socket.gethostbyname, options.log + options.projection)
    here = [options.name] if options.name else []
    network = OneMachine(dict(zip(names, addresses, strict=True)), here, options.sites)
    machine = Machine(options, network)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        machine.wait(0)
        machine.heal()
        machine.mark(HEALED)
        if options.seconds:
            torment(machine, options)
        print("no more faults", flush=True)
        threading.Event().wait()
    finally:
        network.close()
        machine.close()


if __name__ == "__main__":
    main()

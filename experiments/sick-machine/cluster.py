"""A cluster on one machine, with each node in a network namespace of its own."""

import fcntl
import os
import re
import shutil
import signal
import struct
import subprocess
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from threading import Lock

HERE = Path(__file__).resolve().parent
TUNSETIFF, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001
ONE_WAY_MS = 0.4
# Half the round trips between three sites.
SITES_MS = {(0, 1): 10.0, (0, 2): 20.0, (1, 2): 25.0}


def run(command: str) -> None:
    subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


class Cluster:
    def __init__(self, stack: ExitStack, folder: Path, server: str, projections: int, sites: int):
        self.folder, self.server, self.sites = folder, server, sites
        self.logs = [f"log{number + 1}" for number in range(5)]
        self.projections = [f"proj{number + 1}" for number in range(projections)]
        self.hosts = [*self.logs, *self.projections, "load"]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.extra_ms = dict.fromkeys(self.hosts, 0.0)
        self.cut_off: set[str] = set()
        self._wiring = Lock()
        devices = [self._plug(stack, host) for host in self.hosts]
        run(f"rustc -O --edition 2024 {HERE}/src/main.rs -o {folder}/switch")
        run(f"cc -shared -fPIC {HERE}/slow_disk.c -o {folder}/slow_disk.so")
        self._switch = stack.enter_context(
            subprocess.Popen(
                [folder / "switch", *map(str, devices)],
                pass_fds=devices,
                stdin=subprocess.PIPE,
                text=True,
            )
        )
        self.rewire()
        logs, others = (" ".join(map(self._address, it)) for it in (self.logs, self.projections))
        run(f"{server} init --dir {folder}/db --log {logs} --projection {others}")
        stack.callback(lambda: [self.kill(host) for host in list(self.processes)])
        for node in self.hosts[:-1]:
            self.start(node)

    def _address(self, host: str) -> str:
        return f"10.9.0.{self.hosts.index(host) + 1}:7400"

    def namespace(self, host: str) -> str:
        return f"{self.folder.name}-{host}"

    def _plug(self, stack: ExitStack, host: str) -> int:
        space, name = self.namespace(host), f"s{os.getpid()}{host}"
        run(f"ip netns add {space}")
        stack.callback(run, f"ip netns del {space}")
        device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), TUN_WITHOUT_HEADERS))
        run(f"ip link set {name} netns {space} name wire mtu 9000 txqueuelen 10000 up")
        run(f"ip -n {space} address add 10.9.0.{self.hosts.index(host) + 1}/24 dev wire")
        run(f"ip -n {space} link set lo up")
        return device

    def site(self, host: str) -> int:
        """Nodes take turns, so that five replicas lie two, two and one."""
        return (int(host.lstrip("logprj")) - 1) % self.sites if host != "load" else 0

    def _delay_ms(self, sender: str, receiver: str) -> float:
        if {sender, receiver} & self.cut_off:
            return -1
        near, far = sorted((self.site(sender), self.site(receiver)))
        # Each client is in its projection's site.
        is_local = near == far or "load" in (sender, receiver)
        return self.extra_ms[sender] + (ONE_WAY_MS if is_local else SITES_MS[near, far])

    def rewire(self) -> None:
        with self._wiring:
            for row, sender in enumerate(self.hosts):
                for column, receiver in enumerate(self.hosts):
                    micros = round(self._delay_ms(sender, receiver) * 1000)
                    print(row, column, micros, file=self._switch.stdin, flush=True)

    def spawn(self, host: str, command: Sequence[str]) -> subprocess.Popen[bytes]:
        shim = {"LD_PRELOAD": f"{self.folder}/slow_disk.so", "SLOW_DISK": str(self.slow_flag(host))}
        with (self.folder / f"{host}.log").open("a") as output:
            self.processes[host] = subprocess.Popen(
                ["nsenter", f"--net=/run/netns/{self.namespace(host)}", *command],
                stdout=output,
                stderr=output,
                env=os.environ | shim,
            )
        return self.processes[host]

    def start(self, node: str) -> None:
        self.marker(node).mkdir(exist_ok=True)
        own = f"--marker-dir {self.marker(node)}" if node in self.logs else "--threads 2"
        self.spawn(
            node, f"{self.server} node --config {self.folder}/db --name {node} {own}".split()
        )

    def signal(self, node: str, number: signal.Signals) -> None:
        self.processes[node].send_signal(number)

    def kill(self, host: str) -> None:
        self.processes[host].kill()
        self.processes[host].wait()

    def empty(self, node: str) -> None:
        self.kill(node)
        shutil.rmtree(self.folder / "db" / node)

    def marker(self, node: str) -> Path:
        return self.folder / f"{node}.marker"

    def slow_flag(self, node: str) -> Path:
        return self.folder / f"{node}.slow"

    def output(self, host: str) -> str:
        return (self.folder / f"{host}.log").read_text()

    def leader(self) -> str:
        said = "".join(map(self.output, self.logs))
        standings = re.findall(r"standing term=(\d+) leader=(log\d)", said)
        return max((int(term), str(name)) for term, name in standings)[1]

    def find(self, who: str) -> list[str]:
        """`leader`, `follower`, a site such as `site2`, or a name."""
        leader = self.leader()
        if who.startswith("site"):
            return [node for node in self.hosts[:-1] if who == f"site{self.site(node) + 1}"]
        follower = next(log for log in reversed(self.logs) if log != leader)
        return [{"leader": leader, "follower": follower}.get(who, who)]

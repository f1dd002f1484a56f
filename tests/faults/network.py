"""A private network on one machine: a namespace for each node, and this one as their router.

Cut links drop packets silently, as a real partition does. Clients run on the router, so they still
reach nodes that are cut off from each other.
"""

import os
import subprocess
import sys
import time
from collections.abc import Iterable
from pathlib import Path

import delay

_INSIDE = "DAYBOOK_FAULTS_INSIDE"
#: With its own process ids, everything that the run starts ends when the run does.
_UNSHARE = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]


def available() -> bool:
    probe = [*_UNSHARE, "ip", "link", "add", "name", "one", "type", "veth", "peer", "name", "two"]
    return subprocess.run(probe, capture_output=True, check=False).returncode == 0


def enter() -> None:
    """Starts this program again in new namespaces, unless it is in them."""
    if _INSIDE not in os.environ:
        os.execvpe("unshare", [*_UNSHARE, sys.executable, *sys.argv], os.environ | {_INSIDE: "1"})


def _ip(commands: Iterable[str], prefix: Iterable[str] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Network:
    def __init__(self, names: list[str]) -> None:
        self.hosts = {name: f"10.1.{number}.2" for number, name in enumerate(names)}
        self._holders = {
            name: subprocess.Popen(["unshare", "--net", "sleep", "infinity"]) for name in names
        }
        self._rules: set[str] = set()
        self._capped: set[str] = set()
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        # Delayed packets come back on a device that their sender is not behind.
        for devices in ("all", "default"):
            Path(f"/proc/sys/net/ipv4/conf/{devices}/rp_filter").write_text("0")
        delay.start()
        _ip([f"link set dev {delay.DEVICE} up", f"route add default dev {delay.DEVICE} table 1"])
        for number, name in enumerate(names):
            self._plug_in(name, f"10.1.{number}.1")

    def _plug_in(self, name: str, router: str) -> None:
        pid = self._holders[name].pid
        while os.readlink(f"/proc/{pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        _ip(
            [
                f"link add name {name} type veth peer name eth0 netns {pid}",
                f"address add {router}/24 dev {name}",
                f"link set dev {name} up",
            ]
        )
        inside = [f"address add {self.hosts[name]}/24 dev eth0", "link set dev eth0 up"]
        _ip([*inside, "link set dev lo up", f"route add default via {router}"], self.prefix(name))

    def prefix(self, name: str) -> list[str]:
        """Runs the command that follows it on the node's side."""
        return ["nsenter", "--net", "--target", str(self._holders[name].pid)]

    def cut(self, senders: Iterable[str], receivers: list[str]) -> None:
        rules = {
            f"from {self.hosts[sender]} to {self.hosts[receiver]} blackhole"
            for sender in senders
            for receiver in receivers
            if sender != receiver
        }
        self._add(rules)

    def delay(self, sender: str) -> None:
        """Holds back what the node sends to other nodes."""
        self._add({f"iif {sender} table 1"})

    def cap(self, name: str, megabits: float) -> None:
        """Limits the node's link each way, with a tenth of a second's queue."""
        self._capped.add(name)
        self._shape(name, "add", f"tbf rate {megabits}mbit burst 32k latency 100ms")

    def _shape(self, name: str, verb: str, discipline: str = "") -> None:
        for prefix, device in (([], name), (self.prefix(name), "eth0")):
            command = ["tc", "qdisc", verb, "dev", device, "root", *discipline.split()]
            subprocess.run(prefix + command, check=True)

    def _add(self, rules: set[str]) -> None:
        _ip(f"rule add {rule}" for rule in sorted(rules - self._rules))
        self._rules |= rules

    def heal(self) -> None:
        _ip(f"rule del {rule}" for rule in sorted(self._rules))
        self._rules.clear()
        while self._capped:
            self._shape(self._capped.pop(), "del")

"""Faults of the network, among namespaces on one machine or at one of several machines.

Cut links drop packets silently, as a real partition does. Clients still reach nodes that are cut
off from each other.
"""

import os
import subprocess
import sys
import time
from abc import ABC, abstractmethod
from collections.abc import Iterable
from pathlib import Path

import relay

#: What a slow link adds, and the way from one site to another.
DELAY_SECONDS, SITE_SECONDS = 0.03, 0.025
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


def ip(commands: Iterable[str], prefix: Iterable[str] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Network(ABC):
    def __init__(self, hosts: dict[str, str], here: list[str]) -> None:
        #: Each node's IP address, and the nodes that run on this machine.
        self.hosts, self.here = hosts, here
        self._rules: set[str] = set()
        self._capped: list[tuple[list[str], str]] = []
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        # Delayed packets come back on a device that their sender is not behind.
        for devices in ("all", "default"):
            Path(f"/proc/sys/net/ipv4/conf/{devices}/rp_filter").write_text("0")

    def prefix(self, name: str) -> list[str]:
        """Runs the command that follows it on the node's side."""
        return []

    @abstractmethod
    def _cuts(self, senders: Iterable[str], receivers: list[str]) -> set[str]:
        """The routing rules that drop what those send to these."""

    def cut(self, senders: Iterable[str], receivers: list[str]) -> None:
        self._add(self._cuts(senders, receivers))

    def rejoin(self, names: list[str]) -> None:
        """Ends the cuts among these nodes, and no others."""
        self._remove(self._cuts(names, names))

    @abstractmethod
    def delay(self, sender: str) -> None:
        """Holds back what the node sends to other nodes."""

    @abstractmethod
    def cap(self, name: str, megabits: float) -> None:
        """Limits the node's link, with a tenth of a second's queue."""

    def _cap(self, prefix: list[str], device: str, megabits: float) -> None:
        self._capped.append((prefix, device))
        command = f"tc qdisc add dev {device} root tbf rate {megabits}mbit burst 32k latency 100ms"
        subprocess.run(prefix + command.split(), check=True)

    def _add(self, rules: set[str]) -> None:
        ip(f"rule add {rule}" for rule in sorted(rules - self._rules))
        self._rules |= rules

    def _remove(self, rules: set[str]) -> None:
        ip(f"rule del {rule}" for rule in sorted(rules & self._rules))
        self._rules = self._rules - rules

    def heal(self) -> None:
        self._remove(self._rules)
        while self._capped:
            prefix, device = self._capped.pop()
            subprocess.run([*prefix, "tc", "qdisc", "del", "dev", device, "root"], check=True)


class Namespaces(Network):
    """A namespace for each node. This one is their router, and has the clients."""

    def __init__(self, names: list[str]) -> None:
        super().__init__({name: f"10.1.{number}.2" for number, name in enumerate(names)}, names)
        self._holders = {
            name: subprocess.Popen(["unshare", "--net", "sleep", "infinity"]) for name in names
        }
        relay.start("delay", DELAY_SECONDS)
        ip(["link set dev delay up", "route add default dev delay table 1"])
        for number, name in enumerate(names):
            self._plug_in(name, f"10.1.{number}.1")

    def _plug_in(self, name: str, router: str) -> None:
        pid = self._holders[name].pid
        while os.readlink(f"/proc/{pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        ip(
            [
                f"link add name {name} type veth peer name eth0 netns {pid}",
                f"address add {router}/24 dev {name}",
                f"link set dev {name} up",
            ]
        )
        inside = [f"address add {self.hosts[name]}/24 dev eth0", "link set dev eth0 up"]
        ip([*inside, "link set dev lo up", f"route add default via {router}"], self.prefix(name))

    def prefix(self, name: str) -> list[str]:
        return ["nsenter", "--net", "--target", str(self._holders[name].pid)]

    def _cuts(self, senders: Iterable[str], receivers: list[str]) -> set[str]:
        return {
            f"from {self.hosts[sender]} to {self.hosts[receiver]} blackhole"
            for sender in senders
            for receiver in receivers
            if sender != receiver
        }

    def delay(self, sender: str) -> None:
        self._add({f"iif {sender} table 1"})

    def cap(self, name: str, megabits: float) -> None:
        self._cap([], name, megabits)
        self._cap(self.prefix(name), "eth0", megabits)


class OneMachine(Network):
    """Acts on what this machine's node sends to the others, by routing it through a relay."""

    def __init__(self, hosts: dict[str, str], here: list[str], sites: int) -> None:
        """The nodes are dealt out to the sites in turn."""
        super().__init__(hosts, here)
        self._lasting: list[str] = []
        relays = {"delay": DELAY_SECONDS, "narrow": 0, "sink": None, "far": SITE_SECONDS}
        self._tables = {device: table for table, device in enumerate(relays, 101)}
        site = {name: number % sites for number, name in enumerate(hosts)}
        for name in here:
            for device, seconds in relays.items():
                relay.start(device, seconds)
                Path(f"/proc/sys/net/ipv4/conf/{device}/accept_local").write_text("1")
                route = f"default dev {device} src {hosts[name]} table {self._tables[device]}"
                ip([f"link set dev {device} txqueuelen 10000 up", f"route add {route}"])
            # The faults' rules are added later, and so come first.
            self._lasting = [
                f"iif {device} to {hosts[peer]} table {self._tables['far']}"
                for peer in hosts
                if site[peer] != site[name]
                for device in ("lo", "delay", "narrow")
            ]
            ip(f"rule add {rule}" for rule in self._lasting)

    def close(self) -> None:
        self.heal()
        ip(f"rule del {rule}" for rule in self._lasting)

    def _detours(self, senders: Iterable[str], receivers: Iterable[str], device: str) -> set[str]:
        if not set(senders) & set(self.here):
            return set()
        peers = (self.hosts[name] for name in receivers if name not in self.here)
        return {f"iif lo to {peer} table {self._tables[device]}" for peer in peers}

    def _cuts(self, senders: Iterable[str], receivers: list[str]) -> set[str]:
        return self._detours(senders, receivers, "sink")

    def delay(self, sender: str) -> None:
        self._add(self._detours([sender], self.hosts, "delay"))

    def cap(self, name: str, megabits: float) -> None:
        """Sending is capped, and what the node receives from the others is not."""
        if name in self.here:
            self._cap([], "narrow", megabits)
        self._add(self._detours([name], self.hosts, "narrow"))

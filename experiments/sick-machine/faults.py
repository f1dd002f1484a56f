"""Each fault lasts for `seconds`, and then the node is back."""

import shutil
from collections.abc import Callable
from signal import SIGCONT, SIGSTOP
from time import monotonic, sleep

from cluster import Cluster, run


def kill(cluster: Cluster, node: str, seconds: float, _: float) -> None:
    cluster.kill(node)
    sleep(seconds)
    cluster.start(node)


def pause(cluster: Cluster, node: str, seconds: float, _: float) -> None:
    cluster.signal(node, SIGSTOP)
    sleep(seconds)
    cluster.signal(node, SIGCONT)


def cut(cluster: Cluster, node: str, seconds: float, _: float) -> None:
    cluster.cut_off.add(node)
    cluster.rewire()
    sleep(seconds)
    cluster.cut_off.remove(node)
    cluster.rewire()


def power(cluster: Cluster, node: str, seconds: float, _: float) -> None:
    """It dies unheard, and loses its marker. Its unsynced writes are not lost."""
    cluster.cut_off.add(node)
    cluster.rewire()
    cluster.kill(node)
    shutil.rmtree(cluster.marker(node))
    cut(cluster, node, seconds, 0)
    cluster.start(node)


def delay(cluster: Cluster, node: str, seconds: float, milliseconds: float) -> None:
    cluster.extra_ms[node] = milliseconds
    cluster.rewire()
    sleep(seconds)
    cluster.extra_ms[node] = 0
    cluster.rewire()


def cap(cluster: Cluster, node: str, seconds: float, megabits: float) -> None:
    control = f"tc -n {cluster.namespace(node)} qdisc"
    run(f"{control} replace dev wire root tbf rate {megabits}mbit burst 32k latency 100ms")
    sleep(seconds)
    run(f"{control} del dev wire root")


def starve(cluster: Cluster, node: str, seconds: float, _: float) -> None:
    end = monotonic() + seconds
    while monotonic() < end:
        pause(cluster, node, 0.04, 0)
        sleep(0.01)


def disk(cluster: Cluster, node: str, seconds: float, _: float) -> None:
    cluster.slow_flag(node).touch()
    sleep(seconds)
    cluster.slow_flag(node).unlink()


def empty(cluster: Cluster, node: str, seconds: float, _: float) -> None:
    cluster.empty(node)
    sleep(seconds)
    cluster.start(node)


def rebuild(cluster: Cluster, node: str, seconds: float, _: float) -> None:
    """A projection is emptied again as soon as it serves."""
    end = monotonic() + seconds
    while monotonic() < end:
        empty(cluster, node, 0, 0)
        served = cluster.output(node).count("serving")
        while monotonic() < end and cluster.output(node).count("serving") == served:
            sleep(0.1)


def lead(cluster: Cluster, node: str, *_: float) -> None:
    """No fault: it chooses where the next one finds the leader."""
    command = f"{cluster.server} lead {node} --config {cluster.folder}/db"
    run(f"ip netns exec {cluster.namespace('load')} {command}")


FAULTS: dict[str, Callable[[Cluster, str, float, float], None]] = {
    fault.__name__: fault
    for fault in (kill, pause, cut, power, delay, cap, starve, disk, empty, rebuild, lead)
}

"""The faults of a local run. Each leaves the cluster broken; the runner heals it."""

import random
import signal
import time
from collections.abc import Callable
from pathlib import Path

from cluster import Cluster
from record import DAMAGE, MAINTENANCE, Mark, add_mark


class Nemesis:
    def __init__(self, cluster: Cluster, record: Path, seed: int, durations: list[float]) -> None:
        self.cluster, self.record, self.durations = cluster, record, durations
        self.random = random.Random(seed)
        self.faults: list[Callable[[], None]] = [
            self.kill_leader,
            self.isolate_leader,
            self.wipe,
            self.pause,
            self.kill_all,
            self.cut_one_way,
            self.roll_back,
            self.isolate_projections,
            self.kill_several,
            self.damage,
            self.reboot_logs,
            self.cut_at_random,
            self.kill_repeatedly,
            self.forget_behind_partition,
            self.restart_in_good_order,
            self.kill_while_refilling,
        ]

    def _mark(self, kind: str, disks: list[str] | None = None) -> None:
        add_mark(self.record, Mark(time.monotonic(), kind, disks or []))

    def _hold(self) -> None:
        time.sleep(self.random.choice(self.durations))

    def _some(self, names: list[str], most: int) -> list[str]:
        return self.random.sample(names, self.random.randint(1, max(1, min(most, len(names)))))

    def _others(self, names: list[str]) -> list[str]:
        return [name for name in self.cluster.names if name not in names]

    def _minority(self) -> list[str]:
        """The leader, and maybe as many other log replicas as still leave a majority."""
        leader = self.cluster.leader()
        followers = [name for name in self.cluster.logs if name != leader]
        count = self.random.randrange(len(self.cluster.logs) // 2)
        return [leader, *self.random.sample(followers, count)]

    def _projections(self) -> list[str]:
        return self._some(self.cluster.projections, len(self.cluster.projections) // 3)

    def _split(self, side: list[str]) -> None:
        self.cluster.network.cut(side, self._others(side))
        self.cluster.network.cut(self._others(side), side)

    def kill_leader(self) -> None:
        self._mark("kill-leader")
        self.cluster.stop([self.cluster.leader()])
        self._hold()

    def kill_several(self) -> None:
        self._mark("kill-several")
        self.cluster.stop(self._some(self.cluster.logs, 4) + self._projections())
        self._hold()

    def kill_all(self) -> None:
        self._mark("kill-all")
        self.cluster.stop(self.cluster.names)

    def kill_repeatedly(self) -> None:
        """Kills nodes again while they recover."""
        self._mark("kill-repeatedly")
        for _ in range(6):
            self.cluster.stop(self._minority() + self._projections())
            self.cluster.heal()
            time.sleep(self.random.uniform(0.02, 0.5))

    def reboot_logs(self) -> None:
        self._mark("reboot-logs")
        names = self.random.choice([self.cluster.logs, self._some(self.cluster.logs, 4)])
        self.cluster.stop(names)
        for name in names:
            self.cluster.forget_marker(name)

    def pause(self) -> None:
        self._mark("pause")
        for name in self._minority() + self._projections():
            self.cluster.send(name, signal.SIGSTOP)
        self._hold()

    def isolate_leader(self) -> None:
        """Some projections stay with it, so it holds entries that will never commit."""
        self._mark("isolate-leader")
        self._split(self._minority() + self._projections())
        self._hold()

    def isolate_projections(self) -> None:
        self._mark("isolate-projections")
        self._split(self._projections())
        self._hold()

    def cut_one_way(self) -> None:
        self._mark("cut-one-way")
        side = self._minority() + self._projections()
        sides = self.random.sample([side, self._others(side)], 2)
        self.cluster.network.cut(sides[0], sides[1])
        self._hold()

    def cut_at_random(self) -> None:
        self._mark("cut-at-random")
        for _ in range(3):
            self.cluster.network.heal()
            for name in self.cluster.names:
                self.cluster.network.cut([name], self._some(self.cluster.logs, 2))
            time.sleep(self.random.choice(self.durations) / 3)

    def wipe(self) -> None:
        names = self._minority() + self._projections()
        self._mark("wipe", names)
        self.cluster.stop(names)
        for name in names:
            self.cluster.wipe(name)
            if self.random.random() < 0.5:
                self.cluster.forget_marker(name)

    def kill_while_refilling(self) -> None:
        """An emptied log replica is killed as it refills, and so are those it may be copying."""
        emptied, *peers = self.random.sample(self.cluster.logs, len(self.cluster.logs))
        self._mark("kill-while-refilling", [emptied])
        self.cluster.stop([emptied])
        self.cluster.wipe(emptied)
        for _ in range(4):
            self.cluster.heal()
            time.sleep(self.random.uniform(0.05, 0.4))
            self.cluster.stop([self.random.choice((emptied, self.random.choice(peers)))])

    def _save(self, names: list[str]) -> None:
        self.cluster.stop(names)
        for name in names:
            self.cluster.save(name)
        self.cluster.heal()
        time.sleep(1.5)

    def _restore(self, names: list[str]) -> None:
        self.cluster.stop(names)
        for name in names:
            self.cluster.roll_back(name)
            if self.random.random() < 0.5:
                self.cluster.forget_marker(name)

    def roll_back(self) -> None:
        names = self._minority() + self._projections()
        self._mark("roll-back", names)
        self._save(names)
        self._hold()
        self._restore(names)

    def forget_behind_partition(self) -> None:
        """A bare majority commits. Then some of it forget, and meet only those who never knew."""
        logs = self.random.sample(self.cluster.logs, len(self.cluster.logs))
        half = len(logs) // 2
        ignorant, forgetful, witness = logs[:half], logs[half:-1], logs[-1:]
        self._mark("forget-behind-partition", forgetful)
        self._save(forgetful)
        self.cluster.wait_until_serving(60)
        self._split(ignorant)
        time.sleep(2.5)
        self._restore(forgetful)
        self.cluster.network.heal()
        self._split(witness)
        for name in forgetful:
            self.cluster.start(name)
        self._hold()

    def damage(self) -> None:
        """Log replicas repair themselves, and projections copy a peer while cleanup runs."""
        names = self._minority() + self._projections()
        self._mark(DAMAGE, names)
        self.cluster.stop(names)
        for name in names:
            self.cluster.damage(name, self.random)

    def restart_in_good_order(self) -> None:
        self._mark(MAINTENANCE)
        for name in [self.cluster.leader(), self.random.choice(self.cluster.projections)]:
            self.cluster.stop([name], signal.SIGTERM)
            self.cluster.start(name)
            self.cluster.wait_until_serving(60)

"""The faults. Each leaves the cluster broken, for its caller to heal."""

import random
import signal
import threading
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from cluster import Cluster
from record import DAMAGE, MAINTENANCE

Fault = Callable[[], None]


class Nemesis:
    def __init__(self, cluster: Cluster, seed: int, durations: list[float]) -> None:
        self.cluster, self.durations = cluster, durations
        self.random = random.Random(seed)
        self.groups: dict[str, list[Fault]] = {}
        self.groups["usual"] = [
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
            self.delay_link,
            self.hand_over,
            self.slow_disk,
            self.strand_projections,
            self.cap_link,
            self.hand_over_under_fire,
            self.starve,
            self.wipe_six,
        ]
        #: Chances for a stale read, which take the probes to see.
        self.groups["reads"] = [
            self.isolate_leader,
            self.wake_deposed_leader,
            self.cut_leader_from_followers,
            self.wake_among_the_forgetful,
            self.pause_projections,
            self.delay_followers,
            self.cut_one_way,
            self.hand_over_under_fire,
            self.wipe,
            self.kill_all,
        ]

    def named(self, names: list[str]) -> list[Fault]:
        return [fault for name in names for fault in self.groups.get(name) or [getattr(self, name)]]

    def plan(self, faults: list[Fault]) -> Iterator[Fault]:
        """Each once, and then more in shuffled rounds, without end."""
        yield from faults
        while True:
            yield from self.random.sample(faults, len(faults))

    def _one(self, kind: str) -> str:
        """Marks a fault of one node, which is the leader half of the time."""
        name = self.random.choice((self.cluster.leader(), self.random.choice(self.cluster.names)))
        self.cluster.mark(kind, alone=name)
        return name

    def _hold(self) -> None:
        self.cluster.wait(self.random.choice(self.durations))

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
        leader = self.cluster.leader()
        self.cluster.mark("kill-leader", alone=leader)
        self.cluster.stop([leader])
        self._hold()

    def kill_several(self) -> None:
        self.cluster.mark("kill-several")
        self.cluster.stop(self._some(self.cluster.logs, 4) + self._projections())
        self._hold()

    def kill_all(self) -> None:
        self.cluster.mark("kill-all")
        self.cluster.stop(self.cluster.names)

    def kill_repeatedly(self) -> None:
        """Kills nodes again while they recover."""
        self.cluster.mark("kill-repeatedly")
        for _ in range(6):
            self.cluster.stop(self._minority() + self._projections())
            self.cluster.heal()
            self.cluster.wait(self.random.uniform(0.02, 0.5))

    def reboot_logs(self) -> None:
        self.cluster.mark("reboot-logs")
        names = self.random.choice([self.cluster.logs, self._some(self.cluster.logs, 4)])
        self.cluster.stop(names)
        for name in names:
            self.cluster.forget_marker(name)

    def pause(self) -> None:
        self.cluster.mark("pause")
        self._signal(self._minority() + self._projections(), signal.SIGSTOP)
        self._hold()

    def isolate_leader(self) -> None:
        """Some projections stay with it, so it holds entries that will never commit."""
        self.cluster.mark("isolate-leader")
        self._split(self._minority() + self._projections())
        self._hold()

    def isolate_projections(self) -> None:
        self.cluster.mark("isolate-projections")
        self._split(self._projections())
        self._hold()

    def cut_one_way(self) -> None:
        self.cluster.mark("cut-one-way")
        side = self._minority() + self._projections()
        sides = self.random.sample([side, self._others(side)], 2)
        self.cluster.network.cut(sides[0], sides[1])
        self._hold()

    def cut_at_random(self) -> None:
        self.cluster.mark("cut-at-random")
        for _ in range(3):
            self.cluster.network.heal()
            for name in self.cluster.names:
                self.cluster.network.cut([name], self._some(self.cluster.logs, 2))
            self.cluster.wait(self.random.choice(self.durations) / 3)

    def wipe(self) -> None:
        names = self._minority() + self._projections()
        self.cluster.mark("wipe", names)
        self.cluster.stop(names)
        for name in names:
            self.cluster.wipe(name)
            if self.random.random() < 0.5:
                self.cluster.forget_marker(name)

    def kill_while_refilling(self) -> None:
        """An emptied log replica is killed as it refills, and so are those it may be copying."""
        emptied, *peers = self.random.sample(self.cluster.logs, len(self.cluster.logs))
        self.cluster.mark("kill-while-refilling", [emptied])
        self.cluster.stop([emptied])
        self.cluster.wipe(emptied)
        for _ in range(4):
            self.cluster.heal()
            self.cluster.wait(self.random.uniform(0.05, 0.4))
            self.cluster.stop([self.random.choice((emptied, self.random.choice(peers)))])

    def _save(self, names: list[str]) -> None:
        self.cluster.stop(names)
        for name in names:
            self.cluster.save(name)
        self.cluster.heal()
        self.cluster.wait(1.5)

    def _restore(self, names: list[str]) -> None:
        self.cluster.stop(names)
        for name in names:
            self.cluster.roll_back(name)
            if self.random.random() < 0.5:
                self.cluster.forget_marker(name)

    def roll_back(self) -> None:
        names = self._minority() + self._projections()
        self.cluster.mark("roll-back", names)
        self._save(names)
        self._hold()
        self._restore(names)

    def forget_behind_partition(self) -> None:
        """A bare majority commits. Then some of it forget, and meet only those who never knew."""
        logs = self.random.sample(self.cluster.logs, len(self.cluster.logs))
        half = len(logs) // 2
        ignorant, forgetful, witness = logs[:half], logs[half:-1], logs[-1:]
        self.cluster.mark("forget-behind-partition", forgetful)
        self._save(forgetful)
        self.cluster.wait_until_serving(60)
        self._split(ignorant)
        self.cluster.wait(2.5)
        self._restore(forgetful)
        self.cluster.network.heal()
        self._split(witness)
        for name in forgetful:
            self.cluster.start(name)
        self._hold()

    def _signal(self, names: list[str], number: signal.Signals) -> None:
        for name in names:
            self.cluster.send(name, number)

    def wake_deposed_leader(self) -> None:
        """It sleeps through its successor's first commits, and wakes where nobody knows of them."""
        logs, projections = self._minority(), self._projections()
        asleep = logs + projections * self.random.randrange(2)
        self.cluster.mark("wake-deposed-leader")
        self._signal(asleep, signal.SIGSTOP)
        self._split(logs + projections)
        self.cluster.wait(self.random.uniform(0.4, 1.5))
        self._signal(asleep, signal.SIGCONT)
        self.cluster.wait(1)

    def wake_among_the_forgetful(self) -> None:
        """The same, but it wakes among a majority, whose other disks are from its term or empty."""
        leader, projections = self.cluster.leader(), self._projections()
        followers = [name for name in self.cluster.logs if name != leader]
        forgetful = self.random.sample(followers, len(followers) // 2)
        asleep = [leader, *projections]
        self.cluster.mark("wake-among-the-forgetful", forgetful)
        self._save(forgetful)
        self.cluster.wait_until_serving(60)
        self._signal(asleep, signal.SIGSTOP)
        self._split(asleep)
        self.cluster.wait(1)
        self._restore(forgetful)
        for name in forgetful:
            if self.random.random() < 0.3:
                self.cluster.wipe(name)
        self._split(asleep + forgetful)
        self.cluster.network.rejoin(asleep + forgetful)
        for name in forgetful:
            self.cluster.start(name)
        self.cluster.wait(0.3)
        self._signal(asleep, signal.SIGCONT)
        self.cluster.wait(2)

    def cut_leader_from_followers(self) -> None:
        """It wakes deposed, with projections that slept too and that reach every replica."""
        leader, projections = self.cluster.leader(), self.cluster.projections
        followers = [name for name in self.cluster.logs if name != leader]
        asleep = [leader, *self.random.sample(projections, len(projections) * 3 // 4)]
        self.cluster.mark("cut-leader-from-followers")
        self._signal(asleep, signal.SIGSTOP)
        self.cluster.network.cut(followers, [leader])
        self.cluster.network.cut([leader], followers)
        self.cluster.wait(self.random.uniform(0.3, 0.8))
        self._signal(asleep, signal.SIGCONT)
        self._hold()

    def delay_followers(self) -> None:
        """The projections that they feed stay behind the commit point."""
        leader = self.cluster.leader()
        followers = [name for name in self.cluster.logs if name != leader]
        self.cluster.mark("delay-followers")
        for name in self.random.sample(followers, len(followers) // 2):
            self.cluster.network.delay(name)
        self._hold()

    def pause_projections(self) -> None:
        """Each wakes to old answers from the log and to new reads, in either order."""
        self.cluster.mark("pause-projections")
        for _ in range(8):
            names = self._projections()
            self._signal(names, signal.SIGSTOP)
            self.cluster.wait(0.25)
            self._signal(names, signal.SIGCONT)
            self.cluster.wait(0.05)

    def damage(self) -> None:
        """Log replicas repair themselves, and projections copy a peer while cleanup runs."""
        names = self._minority() + self._projections()
        self.cluster.mark(DAMAGE, names)
        self.cluster.stop(names)
        for name in names:
            self.cluster.damage(name, self.random)

    def _restart(self, name: str) -> None:
        self.cluster.stop([name], signal.SIGTERM)
        self.cluster.start(name)
        self.cluster.wait_until_serving(60)

    def restart_in_good_order(self) -> None:
        self.cluster.mark(MAINTENANCE)
        for name in [self.cluster.leader(), self.random.choice(self.cluster.projections)]:
            self._restart(name)

    def upgrade_one(self, build: Path) -> None:
        """Restarts one more node with the next release, unless all have it."""
        if old := [name for name, runs in self.cluster.builds.items() if runs != build]:
            self.cluster.mark(MAINTENANCE)
            name = self.random.choice(old)
            self.cluster.builds[name] = self.cluster.binary = build
            self._restart(name)

    def delay_link(self) -> None:
        self.cluster.network.delay(self._one("delay-link"))
        self._hold()

    def cap_link(self) -> None:
        self.cluster.network.cap(self._one("cap-link"), self.random.choice((1, 4, 16)))
        self._hold()

    def slow_disk(self) -> None:
        self.cluster.slow_disk(self._one("slow-disk"))
        self._hold()

    def starve(self) -> None:
        """Stops a node for 40 ms in every 50."""
        name = self._one("starve")
        for _ in range(round(self.random.choice(self.durations) / 0.05)):
            self.cluster.send(name, signal.SIGSTOP)
            self.cluster.wait(0.04)
            self.cluster.send(name, signal.SIGCONT)
            self.cluster.wait(0.01)

    def hand_over(self) -> None:
        self.cluster.mark(MAINTENANCE)
        for name in self.random.sample(self.cluster.logs, 3):
            self.cluster.hand_over(name)
            self.cluster.wait(self.random.uniform(0, 0.5))

    def hand_over_under_fire(self) -> None:
        """The old leader or the new one is killed, paused or cut off during a handover."""
        self.cluster.mark("hand-over-under-fire")
        for _ in range(3):
            pair = [self.cluster.leader(), self.random.choice(self.cluster.logs)]
            victim = self.random.choice(pair)
            self.cluster.network.delay(self.random.choice(pair))
            asking = threading.Thread(target=self.cluster.hand_over, args=(pair[1],))
            asking.start()
            self.cluster.wait(self.random.uniform(0.01, 0.15))
            self.random.choice(
                (
                    partial(self.cluster.stop, [victim]),
                    partial(self.cluster.send, victim, signal.SIGSTOP),
                    partial(self._split, [victim]),
                )
            )()
            self.cluster.wait(self.random.uniform(0.1, 0.8))
            self.cluster.heal()
            asking.join()

    def strand_projections(self) -> None:
        """In the long form, for longer than a change of password waits for them, and a login too."""
        self.cluster.mark("strand-projections")
        self._split(self._projections())
        self.cluster.wait(1.4 * max(self.durations))

    def _wipe_most(self, kind: str, stopped_too: list[str]) -> None:
        """As many log replicas as may forget at once, and a third of the projections."""
        logs, projections = self.cluster.logs, self.cluster.projections
        names = self.random.sample(logs, len(logs) // 2)
        names += self.random.sample(projections, max(1, len(projections) // 3))
        self.cluster.mark(kind, names)
        self.cluster.stop(names + stopped_too)
        for name in names:
            self.cluster.wipe(name)

    def wipe_six(self) -> None:
        self._wipe_most("wipe-six", [])

    def lose_readers(self) -> None:
        """They stay away, so their last records must be recovered from a bare majority."""
        self._wipe_most("lose-readers", [])
        self.cluster.wait(2)

    def reboot_all_and_lose_readers(self) -> None:
        """Their last records are then only in the files of a bare majority's witnesses."""
        self._wipe_most("reboot-all-and-lose-readers", self.cluster.names)
        for name in self.cluster.logs:
            self.cluster.forget_marker(name)

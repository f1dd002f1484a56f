"""Storms that also strike clocks, syncs and archives, while an operator changes members and keys."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import count

from archives import Archives
from cluster import SPARE
from exposed import ExposedCluster
from nemesis import Fault
from record import FAILING_DISK, LARGEST_CLOCK_ERROR, WRONG_CLOCK
from storm import Storm


class Tempest(Storm):
    strikes = 16

    def __init__(self, cluster: ExposedCluster, seed: int, durations: list[float]) -> None:
        super().__init__(cluster, seed, durations)
        self.exposed, self.archives = cluster, Archives(cluster)
        self._own_weights: dict[Fault, int] = {
            self._move_clocks: 4,
            self._lose_archives: 2,
            self._fail_syncs: 2,
            self._replace_member: 2,
            self._fill_archives: 2,
            self._add_and_remove_member: 1,
            self._decay_archive: 2,
            self._change_keys: 2,
        }
        #: Each of those strikes, with no other.
        self.groups["gusts"] = [self._alone(strike) for strike in self._own_weights]
        #: One command after another.
        self._operator = ThreadPoolExecutor(1)
        self._new_names = (f"proj{n}" for n in count(len(cluster.projections) + 1))

    def _alone(self, strike: Fault) -> Fault:
        def gust() -> None:
            self._weak = self._minority() + self._projections()
            self.cluster.mark(gust.__name__.replace("_", "-"))
            strike()
            self._hold()
            self._finish()

        gust.__name__ = strike.__name__.lstrip("_")
        return gust

    def _weights(self) -> dict[Fault, int]:
        return super()._weights() | self._own_weights

    def _mend(self) -> None:
        self.archives.heal()
        super()._mend()

    def _finish(self) -> None:
        super()._finish()
        # One that was cut off may not have heard that its key is revoked.
        self.cluster.stop(self.exposed.replaced)
        self.exposed.replaced.clear()

    def _operate(self, work: Callable[[], None]) -> None:
        self._commands.append(self._operator.submit(work))

    def _move_clocks(self) -> None:
        for name in self._some(self.cluster.names, 5):
            error = self.random.choice((-1, 1)) * self.random.uniform(0.05, LARGEST_CLOCK_ERROR)
            self.cluster.mark(WRONG_CLOCK, [name], clock_error=error)
            self.exposed.set_clock_error(name, error)

    def _fail_syncs(self) -> None:
        """The machine may be rebooted for it, and lose what those syncs should have saved."""
        name = self.random.choice(self._weak)
        self.cluster.mark(FAILING_DISK, [name])
        self.exposed.fail_syncs(name)
        if self.random.random() < 0.5:
            self.cluster.wait(0.5)
            self.frail.cut_power([name], self.random)

    def _lose_archives(self) -> None:
        for disk in self.random.sample(self.archives.disks, self.random.randint(1, 2)):
            self.archives.hide(disk)
        self._take_snapshot()

    def _fill_archives(self) -> None:
        for disk in self.random.sample(self.archives.disks, self.random.randint(1, 2)):
            self.archives.fill(disk)
        self._take_snapshot()

    def _decay_archive(self) -> None:
        self.archives.decay(self.random)
        self._take_snapshot()

    def _take_snapshot(self) -> None:
        self._commands.append(self._terminals.submit(self.cluster.insist, "archive", "snapshot"))

    def _change_keys(self) -> None:
        rotate: list[object] = ["archive", "rotate-key", "--keys", self.archives.safe]
        self._operate(partial(self.cluster.insist, *self.random.choice((["renew"], rotate))))

    def _replace_member(self) -> None:
        """It gets new keys at its old address. Other strikes may empty its disk."""
        name = self.random.choice(self._weak)
        self.exposed.replaced.append(name)
        self._operate(
            partial(self.cluster.insist, "member", "replace", name, self.cluster.address(name))
        )

    def _add_and_remove_member(self) -> None:
        def visit(name: str) -> None:
            self.cluster.insist("member", "add", self.cluster.address(SPARE))
            with self.cluster.launch(self.cluster.binary, name, SPARE) as process:
                try:
                    self.cluster.wait(2)
                    self.cluster.insist("member", "remove", name)
                finally:
                    process.kill()

        self._operate(partial(visit, next(self._new_names)))

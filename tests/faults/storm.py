"""Faults that overlap: each strikes while others last, or while nodes recover from them."""

import shutil
import signal
from concurrent.futures import Future, ThreadPoolExecutor, wait

from nemesis import Fault, Nemesis
from power import FrailCluster
from record import DAMAGE, STALL, STORM

#: Between two strikes.
GAPS_SECONDS = (0.05, 0.2, 0.5, 1)


class Storm(Nemesis):
    strikes = 10

    def __init__(self, cluster: FrailCluster, seed: int, durations: list[float]) -> None:
        super().__init__(cluster, seed, durations)
        self.frail = cluster
        self.groups["storms"] = [self.cut_all_power, self.storm, self.cut_some_power, self.storm]
        #: Only these nodes' disks forget what was synced, in one storm.
        self._weak: list[str] = []
        self._commands: list[Future[None]] = []
        self._terminals = ThreadPoolExecutor(self.strikes)

    def _cut_power(self, names: list[str]) -> None:
        """Their syncs are first made slow, so that some are under way."""
        self.cluster.mark(STALL, names)
        for name in names:
            self.cluster.slow_disk(name)
        self.cluster.wait(self.random.uniform(0.05, 0.6))
        self.frail.cut_power(names, self.random)

    def cut_all_power(self) -> None:
        self.cluster.mark("cut-all-power")
        self._cut_power(self.cluster.names)

    def cut_some_power(self) -> None:
        self.cluster.mark("cut-some-power")
        self._cut_power(self._some(self.cluster.logs, 4) + self._projections())

    def storm(self) -> None:
        self._weak = self._minority() + self._projections()
        self.cluster.mark(STORM, self._weak)
        self._save(self._weak)
        weights = self._weights()
        for strike in self.random.choices(list(weights), list(weights.values()), k=self.strikes):
            strike()
            self.cluster.wait(self.random.choice(GAPS_SECONDS))
        self._finish()
        for name in self._weak:
            shutil.rmtree(self.cluster.folder / f"{name}.old", ignore_errors=True)

    def _weights(self) -> dict[Fault, int]:
        weights = {self._mend: 6, self._stop: 6, self._cut: 4, self._slow: 4, self._spoil: 4}
        return weights | {self._move_lead: 1}

    def _finish(self) -> None:
        """A command may need a node that has ended since the last healing."""
        self._mend()
        while wait(self._commands, timeout=1).not_done:
            self._mend()
        while self._commands:
            self._commands.pop().result()

    def _victims(self) -> list[str]:
        return self._some(self.cluster.names, 3)

    def _mend(self) -> None:
        self.cluster.heal()

    def _stop(self) -> None:
        names = self._victims()
        self.random.choice((self.cluster.stop, self._cut_power))(names)
        for name in names[: self.random.randint(0, len(names))]:
            self.cluster.start(name)

    def _cut(self) -> None:
        side = self._victims()
        sides = self.random.sample([side, self._others(side)], 2)
        self.cluster.network.heal()
        if self.random.random() < 0.3:
            self.cluster.network.cut(sides[0], sides[1])
        else:
            self._split(side)

    def _slow(self) -> None:
        for name in self._victims():
            if self.random.random() < 0.3:
                self.cluster.send(name, signal.SIGSTOP)
            else:
                self.cluster.mark(STALL, [name])
                self.random.choice((self.cluster.slow_disk, self.frail.fill_disk))(name)

    def _spoil(self) -> None:
        name = self.random.choice(self._weak)
        folder, how = self.cluster.folder / name, self.random.randrange(3)
        self.cluster.stop([name])
        has_records = any(it.suffix in (".run", ".open", ".sealed") for it in folder.glob("*"))
        if how == 0 and has_records and all(it.stat().st_size for it in folder.glob("*.*")):
            self.cluster.mark(DAMAGE, [name])
            self.cluster.damage(name, self.random)
        elif how == 1 and folder.with_suffix(".old").exists():
            self.cluster.roll_back(name)
        else:
            self.cluster.wipe(name)
        self.cluster.start(name)

    def _move_lead(self) -> None:
        heir = self.random.choice(self.cluster.logs)
        self._commands.append(self._terminals.submit(self.cluster.hand_over, heir))

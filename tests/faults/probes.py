"""Clients that only read, each on one projection, and never wait long.

A deposed leader could give a stale answer only for a moment. The other clients spend that moment
waiting for a write, so they would miss it. Most of these reads are traced, so a power cut always
finds some whose records have not committed.
"""

from functools import partial

from record import Operation, Step
from statements import ACCOUNTS, INSPECTOR, LOOKOUT
from workload import Client, Shared, run_all

#: For each projection: the role, the kind of read, its wait limit and the usual pause before it.
#: Those with long pauses begin their reads while a projection is paused, not just before.
PROBES = [
    (LOOKOUT, "fresh", 0.04, 0.01),
    *[(LOOKOUT, "fresh", 1.0, 0.2)] * 2,
    (LOOKOUT, "position", 5.0, 0.02),
    (INSPECTOR, "fresh", 1.0, 0.05),
]


class Probe(Client):
    #: Moves only when it expires, so that a projection that is cut off still answers.
    _position = 0

    def read(self, address: str, mode: str) -> None:
        step = Step("traced", [self.random.randrange(ACCOUNTS), next(self._tags)])
        if self.role != INSPECTOR and mode == "fresh" and self.random.random() < 0.6:
            step = self._busy_query()
        at = max(self._position, self.shared.origin) if mode == "position" else 0
        if self._perform(Operation([step], mode=mode, at=at), address).outcome == "YD002":
            self._position = self.shared.newest

    def ask_for_evidence(self) -> None:
        size, name = self.shared.newest, self.random.choice(("inclusion", "consistency", "receipt"))
        params = [] if name == "receipt" else [self.random.randint(1, size), size]
        self._move()
        self._perform(Operation([Step(name, params)]))

    def ask_for_readers(self) -> None:
        """Only its position is judged. It commits what witnesses hold, so it must be rare."""
        self._move()
        self._perform(Operation([Step("readers")]))

    def _busy_query(self) -> Step:
        """One whose answer is likely to have changed since the projection last applied anything."""
        pick, newest = self.random.randrange, self.shared.newest
        return self.random.choice(
            [
                self._query(),
                Step("dial_version", [0]),
                Step("ticket_of", [pick(500)]),
                Step("shelved_on", [pick(2)]),
                Step(self.random.choice(("newest_stock", "forms", "holds", "applied"))),
                Step("account_history", [6 + pick(ACCOUNTS - 6)]),
                Step("changes", [newest, newest + 50]),
                Step("clock", [pick(ACCOUNTS)]),
            ]
        )


def probes(shared: Shared, name: str, seed: int) -> None:
    """Runs them until `shared.stop` is set."""
    witness = Probe(shared, f"{name}.witness", seed, LOOKOUT)
    jobs = [partial(witness.run, witness.ask_for_evidence, 0.05)]
    for address in shared.addresses:
        for role, mode, limit, pause in PROBES:
            probe = Probe(shared, f"{name}.{len(jobs)}", seed, role, (limit,))
            jobs.append(partial(probe.run, partial(probe.read, address, mode), pause))
    officer = Probe(shared, f"{name}.officer", seed, LOOKOUT)
    run_all([*jobs, partial(officer.run, officer.ask_for_readers, 2.0)])

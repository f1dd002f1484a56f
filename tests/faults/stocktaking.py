"""Clients whose writes depend on scans, beside others who change the rows that are being scanned.

A scan conflicts only with the changes that it would have noticed. Each kind of scan here leaves its
result in a row, so one that missed a change spoils every later answer.
"""

import time
from collections.abc import Callable
from functools import partial

from record import Step
from statements import KINDS, STOCK
from workload import BURST, Client, Shared

CLIENTS = 8


class Stocktaker(Client):
    def count(self, period: float) -> None:
        """All start their bursts at the same moments, so that even a light load has conflicts."""
        self.shared.stop.wait(period - time.monotonic() % period)
        actions = {self._write: 70, self._write_safely: 8, self._converse: 7, self._look: 15}
        for action in self.random.choices(list(actions), list(actions.values()), k=BURST):
            action()

    def _look(self) -> None:
        self._perform(self._placed(self._query()))

    def _item(self) -> int:
        """Mostly near either end of the table, where a scan with a limit stops."""
        near = self.random.randrange(self.random.choice((8, 8, STOCK)))
        return self.random.choice((near, STOCK + 4 - near))

    def _kind(self) -> int:
        return self.random.randrange(self.random.choice((2, KINDS)))

    def _query(self) -> Step:
        reads = [Step(name, [self._kind()]) for name in ("stock_of", "shelved_on")]
        return self.random.choice([*reads, Step("newest_stock"), Step("all_tallies")])

    def _transaction(self) -> list[Step]:
        item, kind, amount = self._item(), self._kind(), self.random.randrange(1000)
        tally = self.random.choice(("kind", "last", "first", "extremes", "shelf", "absent"))
        counted = Step(f"tally_{tally}", [self.random.randrange(20), kind])
        shapes = [
            (6, [Step("stock_item", [item, kind, amount])]),
            (4, [Step("rekind_item", [item, kind])]),
            (3, [Step("reshelve_item", [item, kind])]),
            (4, [Step("refill_item", [item, amount])]),
            (3, [Step("remove_item", [item])]),
            (2, [Step("refill_kind", [kind, amount])]),
            (1, [Step("remove_kind", [kind])]),
            (5, [counted]),
            (2, [Step("rekind_item", [item, kind]), counted]),
            (1, [counted, Step("stock_item", [item, kind, amount])]),
        ]
        return self.random.choices([s for _, s in shapes], [w for w, _ in shapes])[0]


def stocktakers(shared: Shared, name: str, rate: float, seed: int) -> list[Callable[[], None]]:
    """Jobs that together send up to `rate` operations a second, until `shared.stop` is set."""
    clients = (Stocktaker(shared, f"{name}.{number}", seed) for number in range(CLIENTS))
    period = CLIENTS * BURST / rate
    return [partial(client.run, partial(client.count, period), 0) for client in clients]

"""Clients that queue for a few rows with `SELECT ... FOR UPDATE`, and others who just write them."""

import time
from collections.abc import Callable
from functools import partial

from record import Operation, Step
from statements import TILLS
from workload import Client, Shared

CLIENTS = 6
#: All start together this often, so that there is a queue.
PERIOD_SECONDS = 0.1


class Cashier(Client):
    def serve(self) -> None:
        self.shared.stop.wait(PERIOD_SECONDS - time.monotonic() % PERIOD_SECONDS)
        actions = {self._take_turn: 85, self._write: 7, self._write_safely: 8}
        self.random.choices(list(actions), list(actions.values()))[0]()

    def _take_turn(self) -> None:
        operation = Operation(self._transaction(), "interactive", tag=next(self._tags))
        if self.random.random() < 0.05:
            del operation.steps[1:]
        self._perform(operation, commit=self.random.random() < 0.9)

    def _transaction(self) -> list[Step]:
        tills = self.random.sample(range(TILLS), 2)
        lock, lock_other = (Step("lock_till", [till]) for till in tills)
        ring, ring_other = (Step("ring_up", [till, self.random.randrange(1000)]) for till in tills)
        shapes = [
            (10, [lock, ring]),
            (3, [Step("lock_tills", tills), ring, ring_other]),
            (1, [lock, lock_other, ring, ring_other]),  # Two of these can take opposite orders.
            (1, [lock, ring_other]),
            (3, [ring]),
        ]
        return self.random.choices([s for _, s in shapes], [w for w, _ in shapes])[0]


def cashiers(shared: Shared, name: str, seed: int) -> list[Callable[[], None]]:
    """Jobs that run until `shared.stop` is set."""
    clients = (Cashier(shared, f"{name}{number}", seed) for number in range(CLIENTS))
    return [partial(client.run, client.serve, 0) for client in clients]

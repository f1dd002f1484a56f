"""Clients whose foreign key is tested only at the commit, and who empty a large table."""

from collections.abc import Callable
from functools import partial

from record import Step
from statements import PALLETS
from workload import Client, Shared

CLIENTS, ORDERS = 3, 8


class Orderer(Client):
    def order(self) -> None:
        actions = {self._write: 45, self._write_safely: 15, self._converse: 15, self._look: 25}
        self.random.choices(list(actions), list(actions.values()))[0]()

    def _look(self) -> None:
        self._perform(self._placed(self._query()))

    def _query(self) -> Step:
        return self.random.choice(
            [Step("all_lines"), Step("pallets"), Step("pallets_in", [self.random.randrange(50)])]
        )

    def _transaction(self) -> list[Step]:
        pick = self.random.randrange
        order, load = pick(ORDERS), Step("load_pallets", [pick(1000)])
        line, opening = Step("add_line", [pick(3 * ORDERS), order]), Step("open_order", [order])
        closing = Step("close_order", [order])
        shapes = [
            (10, [line, opening]),
            (10, [line]),
            (10, [closing]),
            (5, [closing, opening]),
            (10, [closing, Step("drop_lines", [order])]),
            (15, [Step("move_pallet", [pick(PALLETS), pick(50)])]),
            (1, [Step("truncate_pallets"), load]),
            (0.3, [Step("truncate_pallets")]),
            (0.5, [load]),
        ]
        return self.random.choices([s for _, s in shapes], [w for w, _ in shapes])[0]


def orderers(shared: Shared, name: str, seed: int) -> list[Callable[[], None]]:
    """Jobs that run until `shared.stop` is set."""
    clients = (Orderer(shared, f"{name}{number}", seed) for number in range(CLIENTS))
    return [partial(client.run, client.order, 0.05) for client in clients]

"""What clients do: writers, readers, a crowd, an auditor whose access varies, and a steward."""

import itertools
import random
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

from client import Connection, Failure
from record import GAVE_UP, LOST, OK, Operation, Step, Writer
from statements import ACCOUNTS, AUDITOR, COUNTERS, DIALS, LOOKOUT, NOTES, STAFF

WAIT_LIMITS = (1.0, 1.0, 5.0)
#: How many entries of history the steward keeps, and how far back reads reach.
KEPT, REACH = 4_000, 5_000
PATIENTS = 40
#: A crowd's clients, and the writes that each sends in one burst.
CROWD, BURST = 24, 3


@dataclass
class Shared:
    """What one process's clients have in common."""

    url: str
    addresses: list[str]
    out: Writer
    stop: threading.Event
    #: The first position that has the seeded rows.
    origin: int
    #: The newest position that any of them has seen, on any projection.
    newest: int
    #: Times of recent entries, in microseconds.
    times: deque[int] = field(default_factory=lambda: deque(maxlen=100))


class Client:
    """Stays with one projection for a while, so that a stalled one does not stall everyone."""

    def __init__(
        self,
        shared: Shared,
        name: str,
        seed: int,
        role: str = "admin",
        wait_limits: tuple[float, ...] = WAIT_LIMITS,
    ) -> None:
        self.shared, self.role, self._wait_limits = shared, role, wait_limits
        self.random = random.Random(f"{seed}/{name}")
        self._tags = (f"{name}.{count}" for count in itertools.count())
        self._connections: dict[str, Connection] = {}
        self._home = self.random.choice(shared.addresses)

    def run(self, action: Callable[[], None], pause: float) -> None:
        while not self.shared.stop.wait(self.random.uniform(0, 2 * pause)):
            if self.random.random() < 0.004:
                self._move()
            action()
        for connection in self._connections.values():
            connection.close()

    def _move(self) -> None:
        self._home = self.random.choice(self.shared.addresses)

    def _perform(self, operation: Operation, address: str = "", commit: bool = True) -> Operation:
        """The outcome stays empty if the operation could not be sent."""
        address = address or self._home
        try:
            connection = self._connections.get(address)
            if connection is None or connection.broken:
                limit = self.random.choice(self._wait_limits)
                connection = Connection(self.shared.url, address, self.role, limit)
                self._connections[address] = connection
            connection.perform(operation, commit)
        except Failure:
            self.shared.stop.wait(0.1)
            self._move()
            return operation
        self.shared.out.write(operation)
        if operation.outcome == OK:
            self.shared.newest = max(self.shared.newest, operation.position)
        return operation

    def write_or_read(self) -> None:
        actions = {
            self._write: 36,
            self._write_safely: 10,
            self._converse: 8,
            self._read: 42,
            self._read_everywhere: 1,
            self._read_chain: 3,
            self._read_traced: 4,
        }
        self.random.choices(list(actions), list(actions.values()))[0]()

    def _write(self) -> None:
        self._perform(Operation(self._transaction(), tag=next(self._tags)))

    def _converse(self) -> None:
        operation = Operation([self._query() for _ in range(self.random.randrange(4))])
        operation.style = "interactive"
        if len(operation.steps) < 3:
            operation.steps += self._transaction()
            operation.tag = next(self._tags)
        self._perform(operation, commit=self.random.random() < 0.9)

    def _write_safely(self) -> None:
        """Sends a named write until its outcome is known, and sometimes again after that."""
        steps, tag, address = self._transaction(), next(self._tags), ""
        style = self.random.choice(("batch", "batch", "interactive"))
        for _ in range(6):
            outcome = self._perform(Operation(steps, style, tag=tag, named=True), address).outcome
            known = outcome not in ("", LOST, GAVE_UP, "40001", "40003", "YD003", "57P01")
            if outcome == OK and self.random.random() < 0.05:
                self._perform(Operation([Step("add", [0, 7777])], tag=tag, named=True))
            if known and self.random.random() < 0.85:
                return
            address = self.random.choice(self.shared.addresses)

    def _transaction(self) -> list[Step]:
        pick, draw = self.random.randrange, self.random.choice
        counter, amount, member = pick(COUNTERS), 1 + pick(60), pick(STAFF)
        payer, payee = self.random.sample(range(draw((6, ACCOUNTS))), 2)
        patient, code, note = pick(PATIENTS), f"c{pick(PATIENTS)}", pick(NOTES)
        item = f"{pick(1 << 30):x},"
        increment = draw(("increment", "increment_if_open", "increment_and_see"))
        shapes = [
            (20, [Step(increment, [counter, amount])]),
            (4, [Step("take_stock", [counter, amount * 8])]),
            (3, [Step("set_status", [counter, draw(("open", "open", "held"))])]),
            (20, [Step("add", [payee, amount]), Step("add", [payer, -amount])]),
            (8, [Step("append", [self._list(), item])]),
            (8, [Step("list", [self._list()]), Step("append", [self._list(), item])]),
            (4, [Step(draw(("admit", "admit", "recode")), [patient, code])]),
            (5, [Step("prescribe", [pick(4 * PATIENTS), patient])]),
            (4, [Step(draw(("discharge", "cancel")), [patient])]),
            (4, [Step("leave", [member, member // 3])]),
            (2, [Step("return", [member])]),
            (5, [Step("book", [pick(1 << 40), pick(3)])]),
            (2, [Step("clear", [pick(3)])]),
            (3, [Step("write_notes", [note, item * 8])]),
            (1, [Step("write_notes", [note, item * 110])]),  # Over 16 KiB, so a bulk write.
            (0.005, [Step("write_notes", [note, item * 28_000])]),  # Over 4 MiB.
            (1, [Step("delete_notes", [note, note + 40])]),
        ]
        return self.random.choices([s for _, s in shapes], [w for w, _ in shapes])[0]

    def _list(self) -> int:
        """A few lists are busy at a time, so that none grows long."""
        return self.shared.newest // 200 + self.random.randrange(4)

    def _query(self) -> Step:
        pick, note = self.random.randrange, self.random.randrange(NOTES)
        return self.random.choice(
            [
                Step("balance", [pick(ACCOUNTS)]),
                Step("balance", [pick(6)]),
                Step("counter", [pick(COUNTERS)]),
                Step("list", [self._list()]),
                Step("notes", [note, note + 30]),
                Step("scripts_of", [pick(PATIENTS)]),
                Step("patient_of", [f"c{pick(PATIENTS)}"]),
                Step(self.random.choice(("total", "join", "all_slots", "all_staff"))),
            ]
        )

    def _past(self) -> int:
        back = self.random.randrange(self.random.choice((1, 20, REACH)))
        return max(self.shared.origin, self.shared.newest - back)

    def _placed(self, step: Step) -> Operation:
        """A read of any kind: fresh, with a token, or of the past, near the edges of each."""
        draw = self.random.choice
        mode = draw(("fresh", "fresh", "fresh", "token", "token", "position", "position", "time"))
        at = 0
        if mode == "time":
            at = time.time_ns() // 1000 + draw((-50_000, 0, 10**10))
            if self.shared.times and self.random.random() < 0.9:
                at = draw(list(self.shared.times)) + draw((-1, 0, 1))
        elif mode != "fresh":
            at = self.shared.newest if mode == "token" else self._past()
            if self.random.random() < 0.05:
                at = self.shared.newest + draw((1, 10, 100, 10**9))
        return Operation([step], mode=mode, at=at)

    def _read(self) -> None:
        chance, pick = self.random.random(), self.random.randrange
        if chance < 0.01:
            self._perform(Operation([Step("diff", sorted((self._past(), self._past())))]))
        elif chance < 0.02:
            after = self._past()
            self._perform(Operation([Step("changes", [after, after + 50])]))
        elif chance < 0.06:
            self._read_history("account_history", 6 + pick(ACCOUNTS - 6))
        elif chance < 0.11:
            self._read_history("note_history", pick(NOTES))
        elif chance < 0.15:
            step = Step("increment_where", [pick(COUNTERS), 1])
            self._perform(Operation([step], tag=next(self._tags)))
        else:
            self._perform(self._placed(self._query()))

    def _read_history(self, name: str, key: int) -> None:
        """With a start, and then as a plain listing, which AS OF would not be."""
        asked = self._perform(self._placed(Step(name, [key])))
        if asked.mode in ("fresh", "token"):
            self._perform(Operation([Step(f"plain_{name}", [key])], mode=asked.mode, at=asked.at))

    def _read_everywhere(self) -> None:
        step, at = self.random.choice((Step("unordered"), self._query())), self._past()
        count = min(3, len(self.shared.addresses))
        for address in self.random.sample(self.shared.addresses, count):
            self._perform(Operation([step], mode="position", at=at), address)

    def _read_chain(self) -> None:
        """The applied position, and the log's newest entries with any that might lie beyond."""
        after = self._past()
        self._perform(Operation([Step("applied")], mode="token", at=1))
        if self._perform(Operation([Step("log", [after, after + 30])])).outcome != OK:
            return
        try:
            sql = "SELECT (extract(epoch FROM time) * 1000000)::bigint FROM daybook.log"
            result = self._connections[self._home].ask(f"{sql} WHERE position = $1", after + 1)
            self.shared.times.extend([int(result.get_value(0, 0) or 0)] if result.ntuples else [])
        except Failure:
            self._move()

    def _read_traced(self) -> None:
        step = Step("traced", [self.random.randrange(ACCOUNTS), next(self._tags)])
        self._perform(self._placed(step))

    def audit(self) -> None:
        self._perform(self._placed(Step("balance", [self.random.randrange(ACCOUNTS)])))

    def steward(self) -> None:
        """Moves the horizon, with and without a hold in its way, and grants and revokes."""
        horizon = max(self.shared.origin, self.shared.newest // 2, self.shared.newest - KEPT)
        hold = self.random.choice(("case-1", "case-2"))
        steps = [Step("advance_horizon", [horizon])] * 4 + [Step("release_hold", [hold])] * 3
        steps += [Step("place_hold", [hold, self._past()]), Step("grant"), Step("revoke")]
        self._move()
        self._perform(Operation([self.random.choice(steps)], tag=next(self._tags)))
        self._perform(Operation([Step("holds")]))


class Rusher(Client):
    """One of a crowd that rushes the same rows, with writes that the leader cannot rebase."""

    def rush(self, period: float, group: int) -> None:
        """Each group sends its bursts at the same moments, and through the same projection."""
        self.shared.stop.wait(period - time.monotonic() % period)
        spell = int(time.monotonic() / 3)
        self._home = random.Random(f"{spell}/{group}").choice(self.shared.addresses)
        for _ in range(BURST):
            actions = {self._write: 80, self._write_safely: 12, self._converse: 3, self._look: 5}
            self.random.choices(list(actions), list(actions.values()))[0]()

    def _look(self) -> None:
        self._perform(self._placed(self._query()))

    def _dial(self) -> int:
        return 0 if self.random.random() < 0.85 else self.random.randrange(DIALS)

    def _query(self) -> Step:
        reads = [Step(name, [self._dial()]) for name in ("dial", "dial_version")]
        return self.random.choice([*reads, Step("ticket_of", [self.random.randrange(500)])])

    def _transaction(self) -> list[Step]:
        pick, dial = self.random.randrange, self._dial()
        turn = [dial, pick(900_000)]
        shapes = [
            (20, [Step("turn", turn)]),
            (20, [Step("turn_and_see", turn)]),
            (15, [Step("extend_trail", [dial, f"{pick(256):02x}"])]),
            (10, [Step("dial", [dial]), Step("turn_if_even", turn)]),
            (3, [Step("dial_version", [dial]), Step("turn", turn)]),
            (8, [Step("turn", turn), Step("take_ticket", [dial, pick(50)])]),
            (5, [Step("turn_and_see", turn), Step("turn_and_see", [(dial + 1) % DIALS, 1])]),
            (3, [Step("turn", turn), Step("increment", [pick(COUNTERS), 1])]),
            (5, [Step("nudge", [dial, 1 + pick(60)])]),
            (2, [Step("drop_dial", [dial])]),
            (12, [Step("set_dial", turn)]),
        ]
        return self.random.choices([s for _, s in shapes], [w for w, _ in shapes])[0]


def crowd(shared: Shared, name: str, rate: float, seed: int) -> None:
    """Runs a crowd, at up to `rate` operations a second, until `shared.stop` is set."""
    period = CROWD * BURST / rate
    rushers = (Rusher(shared, f"{name}.{number}", seed) for number in range(CROWD))
    run_all(
        partial(rusher.run, partial(rusher.rush, period, int(number % 3 == 0)), 0)
        for number, rusher in enumerate(rushers)
    )


def run_all(jobs: Iterable[Callable[[], None]]) -> None:
    threads = [threading.Thread(target=job) for job in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def clients(shared: Shared, name: str, count: int, pause: float, seed: int) -> None:
    """Runs one process's clients until `shared.stop` is set."""
    roles = ("admin", LOOKOUT)
    jobs = [
        (Client(shared, f"{name}.{number}", seed, roles[number % 2]), Client.write_or_read, pause)
        for number in range(count)
    ]
    jobs += [
        (Client(shared, f"{name}.audit{number}", seed, AUDITOR), Client.audit, 0.1)
        for number in range(3)
    ]
    jobs.append((Client(shared, f"{name}.steward", seed), Client.steward, 0.6))
    run_all(partial(client.run, partial(action, client), wait) for client, action, wait in jobs)

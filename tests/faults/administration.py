"""Clients that change the schema, constraints, passwords and retention, and those who race them."""

import secrets
from collections import deque
from collections.abc import Callable
from functools import partial

from client import log_in
from record import OK, Operation, Step, Writer
from statements import CONSTRAINTS, DOSES, FIRST_PASSWORD, FORMS, WARDS
from workload import Client, Shared, run_all


class Administrator(Client):
    def _change(self, *steps: Step) -> Operation:
        return self._perform(Operation(list(steps), tag=next(self._tags)))

    def _insist(self, step: Step) -> None:
        while self._change(step).outcome != OK and not self.shared.stop.wait(0.05):
            self._move()

    def migrate(self) -> None:
        plain = ("add_extra", "add_other", "drop_extra", "drop_other", "rename_extra", "truncate")
        shapes = [[name] for name in plain] + [
            ["drop_forms", "create_forms"],
            ["forms_to_spare", "drafts_to_forms", "spare_to_drafts"],
        ]
        steps = [Step(name) for name in self.random.choice(shapes)]
        if self.random.random() < 0.3:
            steps.append(Step("file_form", [self.random.randrange(FORMS), 0]))
        self._move()
        self._change(*steps)

    def use_forms(self) -> None:
        form, value = self.random.randrange(FORMS), self.random.randrange(1000)
        chance = self.random.random()
        if chance < 0.5:
            self._perform(self._placed(Step("forms")))
        else:
            self._change(Step("file_form" if chance < 0.8 else "raise_extra", [form, value]))

    def constrain(self) -> None:
        """Adds a constraint while rows are being spoiled, and drops it again."""
        name = self.random.choice(list(CONSTRAINTS))
        self._move()
        self._change(Step(f"add_{name}"))
        self.shared.stop.wait(self.random.uniform(0, 0.6))
        self._insist(Step(f"drop_{name}"))

    def spoil(self) -> None:
        """Breaks one of the constraints for a moment, if it is allowed to."""
        pick = self.random.randrange
        dose, ward = pick(DOSES), pick(WARDS)
        mend = Step("mend_dose", [dose, pick(1000)])
        spoil, mend = self.random.choice(
            [
                (Step("overdose", [dose]), mend),
                (Step("blank_dose", [dose]), mend),
                (Step("move_dose", [dose, WARDS + ward]), mend),
                (Step("recode_dose", [dose, pick(DOSES)]), mend),
                (Step("close_ward", [ward]), Step("open_ward", [ward])),
            ]
        )
        self._change(spoil)
        self._perform(self._placed(Step("doses_coded", [self.random.choice(spoil.params)])))
        self._insist(mend)

    def retain(self) -> None:
        """Lets the horizon follow the clock for a while."""
        self._move()
        self._change(Step("set_retention", [f"{self.random.choice((2, 3, 5))} seconds"]))
        self.shared.stop.wait(self.random.uniform(1, 8))
        self._insist(Step("stop_retention"))

    def read_held(self) -> None:
        """Keeps a hold while the log goes on, and reads at it and just before it."""
        at = self.shared.newest
        self._change(Step("place_hold", ["long-case", at]))
        for _ in range(self.random.randrange(40)):
            self._move()
            position = max(self.shared.origin, at - self.random.randrange(2))
            self._perform(Operation([self._query()], mode="position", at=position))
            if self.shared.stop.wait(0.3):
                return
        while self._change(Step("release_hold", ["long-case"])).outcome not in (OK, "42704"):
            if self.shared.stop.wait(0.1):
                return

    def ask_for_checkpoint(self) -> None:
        self._move()
        self._perform(Operation([Step("checkpoint")]))

    def change_password(self, passwords: deque[str]) -> None:
        passwords.append(secrets.token_hex(8))
        steps = [Step("set_password", [passwords[-1]])]
        if self.random.random() < 0.3:
            steps = [Step("drop_clerk"), Step("create_clerk", [passwords[-1]])]
        self._move()
        self._change(*steps)

    def try_password(self, passwords: deque[str], out: Writer) -> None:
        self._move()
        password = self.random.choice([passwords[-1], *passwords.copy()])
        out.write(log_in(self.shared.url, self._home, password))


def administrators(shared: Shared, name: str, logins: Writer, seed: int) -> None:
    """Runs them until `shared.stop` is set."""
    passwords = deque([FIRST_PASSWORD], maxlen=4)
    actions: list[tuple[Callable[[Administrator], None], float]] = [
        (Administrator.migrate, 1.0),
        *[(Administrator.use_forms, 0.05)] * 2,
        (Administrator.constrain, 0.4),
        *[(Administrator.spoil, 0.1)] * 3,
        (Administrator.ask_for_checkpoint, 0.3),
        (Administrator.retain, 10.0),
        (Administrator.read_held, 10.0),
        (partial(Administrator.change_password, passwords=passwords), 2.0),
        *[(partial(Administrator.try_password, passwords=passwords, out=logins), 0.3)] * 4,
    ]
    clients = (Administrator(shared, f"{name}.{number}", seed) for number in range(len(actions)))
    run_all(
        partial(client.run, partial(action, client), pause)
        for client, (action, pause) in zip(clients, actions, strict=True)
    )

"""Runs patients.py's writes in the log's order, and judges each outcome and answer."""

from bisect import bisect_right
from typing import Any, NamedTuple

from case import Case, Highest
from check_reads import AWAY
from patients import PATIENTS, STATES
from record import UNKNOWN, pack

BROKEN = ("23505", "23514")


class Patient(NamedTuple):
    id: int
    email: str
    state: str = "open"
    n: int = 0
    price: int = 1

    @property
    def total(self) -> int:
        return self.n * self.price


Table = tuple[Patient, ...]


def _write(rows: Table, key: int, column: str, value: Any) -> tuple[str, Table]:
    """The SQLSTATE, if any, and the table afterwards."""
    change: dict[str, Any] = {column: rows[key].n + value if column == "n" else value}
    after = (*rows[:key], rows[key]._replace(**change), *rows[key + 1 :])
    emails = [it.email.lower() for it in after if it.state != "done"]
    if not 0 <= after[key].n <= 9:
        return "23514", rows
    return ("", after) if len(set(emails)) == len(emails) else ("23505", rows)


def _answer(shape: str, value: int, was: Table, rows: Table) -> str:
    if shape == "changed":
        pairs = zip(was, rows, strict=True)
        return pack([[a.id, a.total, b.total] for a, b in pairs if a.total != b.total])
    found = sorted(rows, key=lambda it: STATES.index(it.state))
    if shape == "by-email":
        found = [it for it in rows if it.email.lower() == f"e{value}" and it.state != "done"]
    return pack([[it.id, it.state, it.total] for it in found])


def check_patients(c: Case) -> None:
    sent, landed = {e.args[0]: e for e in c.events["patient-write"]}, dict[str, int]()
    positions, tables = [0], [tuple(Patient(key, f"E{key}") for key in range(PATIENTS))]

    def between(first: int, last: int = 0) -> list[Table]:
        start, end = (bisect_right(positions, it) for it in (first, max(first, last)))
        return tables[start - 1 : end]

    for position, name in c.log.patients:
        if c.check("patient-once", name in sent and name not in landed, f"entry {position}", name):
            code, table = _write(tables[-1], *sent[name].args[1:])
            c.check("patient-constraint", not code, sent[name], code)
            landed[name] = position
            positions.append(position)
            tables.append(table)
    begun = Highest((sent[name].t0, position) for name, position in landed.items())
    for name, e in sent.items():
        c.check("known-error", e.code in ("", "40003", *BROKEN, *AWAY), e)
        if name in landed or not e.code:
            at = landed.get(name, 0)
            true = e.code in UNKNOWN or (e.code, e.pos) == ("", at)
            c.check("patient-write", true and at > c.shown.before(e.t0), e, at)
        elif e.code in BROKEN:
            met = between(c.shown.before(e.t0), begun.before(e.t1))
            c.check("patient-refusal", any(_write(it, *e.args[1:])[0] == e.code for it in met), e)
    for e in c.events["patient-read"]:
        shape, value, since, at = e.args
        if e.code == "YD002":
            c.check("YD002-is-true", 0 < min(since, at) < c.horizon_logged.before(e.t1), e)
        elif e.code not in AWAY and c.check("known-error", not e.code, e):
            placed = e.pos == max(since, at) if at else e.pos >= c.shown.before(e.t0)
            retained = not at or min(since, at) >= c.horizon_done.before(e.t0)
            wanted = _answer(shape, value, between(since)[0], between(at or e.pos)[0])
            rule = "two-positions" if shape == "changed" else "formula"
            c.check(rule, placed and retained and e.out == wanted, e, wanted)

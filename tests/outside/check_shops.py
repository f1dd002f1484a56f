"""Runs shops.py's writes in the log's order, and judges what each role changed and was shown."""

from bisect import bisect_right
from copy import deepcopy

from case import Case, Highest
from check_reads import AWAY
from record import UNKNOWN, Event, pack
from shops import BUSY, COPIES, ITEMS, LABELS, SHOPS, STAFF

QUIET = (ITEMS - BUSY) // SHOPS  # Each shop's items that never move.
DENIED = "42501"


class Shelves:
    def __init__(self) -> None:
        self.staff = {who: n for n, who in enumerate(STAFF)}
        self.busy = [[key, key % SHOPS, 0] for key in range(BUSY)]
        self.quiet = [0] * SHOPS

    def write(self, shape: str, who: str, key: int, shop: int) -> str:
        own = self.staff[who]
        rows = [row for row in self.busy if row[1] == own and (shape == "add-all" or row[0] == key)]
        if shape == "post":
            self.staff[who] = shop
            return "UPDATE 1"
        if shape == "move":
            self.busy[key][1] = shop
            return "UPDATE 1"
        if shape == "send":
            return DENIED if rows and shop != own else f"UPDATE {len(rows)}"
        for row in rows:
            row[2] += 1
        self.quiet[own] += shape == "add-all"
        return f"UPDATE {len(rows) + QUIET * (shape == 'add-all')}"

    def read(self, shape: str, key: int, shop: int) -> str:
        rows = [row for row in self.busy if row[1] == shop and (shape != "item" or row[0] == key)]
        total = sum(row[2] for row in rows) + QUIET * self.quiet[shop]
        return pack([[(len(rows) + QUIET) * COPIES, total * COPIES]] if shape == "report" else rows)


class Past:
    def __init__(self) -> None:
        self.positions, self.states = [0], [Shelves()]

    def between(self, first: int, last: int) -> list[Shelves]:
        start, end = (bisect_right(self.positions, it) for it in (first, max(first, last)))
        return self.states[start - 1 : end]


def check_shops(c: Case) -> None:
    sent, past = {e.args[0]: e for e in c.events["shop-write"]}, Past()
    landed: dict[str, tuple[int, str]] = {}
    for position, name in c.log.shops:
        if c.check("shop-once", name in sent and name not in landed, f"entry {position}", name):
            past.positions.append(position)
            past.states.append(deepcopy(past.states[-1]))
            landed[name] = position, past.states[-1].write(*sent[name].args[1:])
    begun = Highest((sent[name].t0, position) for name, (position, _) in landed.items())
    for name, e in sent.items():
        c.check("known-error", e.code in ("", DENIED, "40003", *AWAY), e)
        if name in landed:
            true = e.code in UNKNOWN or landed[name] == (e.pos, e.code or e.out[0])
            in_order = landed[name][0] > c.shown.before(e.t0)
            c.check("shop-write", true and in_order and landed[name][1] != DENIED, e, landed[name])
        elif e.code in ("", DENIED):
            states = past.between(c.shown.before(e.t0), begun.before(e.t1))
            possible = {deepcopy(it).write(*e.args[1:]) for it in states} & {DENIED, "UPDATE 0"}
            c.check("shop-no-entry", (e.code or e.out[0]) in possible, e, possible)
    for e in c.events["shop-read"]:
        _read(c, e, past, begun)
    _in_parts(c)


def _read(c: Case, e: Event, past: Past, begun: Highest) -> None:
    shape, who, key, at = e.args
    if e.code == "YD002":
        c.check("YD002-is-true", 0 < at < c.horizon_logged.before(e.t1), e)
    elif e.code in AWAY:
        pass
    elif shape == "cost":
        c.check("column-grant", e.code == DENIED, e)
    elif c.check("known-error", not e.code, e):
        [rows] = today = past.between(e.pos, e.pos)
        if at:
            c.check("horizon", at >= c.horizon_done.before(e.t0), e)
            # The policy looks up the staff of the present.
            today = past.between(c.shown.before(e.t0), begun.before(e.t1))
        possible = {rows.read(shape, key, it.staff[who]) for it in today}
        placed = e.pos == at if at else e.pos >= c.shown.before(e.t0)
        rule = "report" if shape == "report" else "policy-as-of" if at else "policy"
        c.check(rule, placed and e.out in possible, e, possible)


def _in_parts(c: Case) -> None:
    for e in (*c.events["in-parts"], *c.events["label"], *c.events["relabelled"]):
        c.check("known-error", e.code in ("", "40003", *AWAY), e)
    for e in c.events["in-parts"]:
        if not e.code:
            c.check("in-parts-count", e.out == str(LABELS), e)
    for e in c.events["relabelled"]:
        if not e.code:
            *rounds, others = map(int, e.out.split(","))
            c.check("in-parts-once", rounds == [LABELS, e.args[0], e.args[0]], e)
            saved = sum(not it.code and it.pos <= e.pos for it in c.events["label"])
            unsure = sum(it.code in UNKNOWN and it.t0 < e.t1 for it in c.events["label"])
            c.check("in-parts-keeps-others", saved <= others <= saved + unsure, e, saved)

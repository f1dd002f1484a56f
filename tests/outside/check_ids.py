"""A reserved id commits only for its holder. A closed one has a cause, saves nothing, and leads to one next id."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf

from case import Case
from check_reads import AWAY
from clerks import is_about_data
from record import UNKNOWN, Event


def next_id(name: str) -> str:
    first, _, number = name.partition("#try-")
    return f"{first}#try-{int(number or 1) + 1}"


def _in_savepoints(e: Event) -> Iterator[int]:
    """The numbers of those steps."""
    depth = 0
    for n, (sql, _, guarded) in enumerate(e.args[4]):
        if guarded or depth:
            yield n
        depth += (sql == "SAVEPOINT s") - (sql == "RELEASE s")


def reserved_at(e: Event) -> float:
    """When it first heard an error in a savepoint."""
    heard = (e.out[n] for n in _in_savepoints(e) if n < len(e.out))
    return next((time for result, time in heard if result.startswith("!")), inf)


def _may_have_reserved(e: Event) -> bool:
    """It met an error in a savepoint, or was in one for a statement whose answer never came."""
    return reserved_at(e) < inf or e.code not in ("", "YD004") and len(e.out) in _in_savepoints(e)


def _sent_commit(e: Event) -> bool:
    return len(e.out) == len(e.args[4]) and not is_about_data(e.code)


def _may_be_first(e: Event, sent: list[Event]) -> bool:
    """Whether the id's writes may be this try's. A try that encloses another has stalled for it."""
    others = [it for it in sent if it is not e]
    if e.code not in ("", *UNKNOWN) or not _sent_commit(e):
        return False
    if any(not it.code and e.t0 < it.t0 and it.t1 < e.t1 for it in others):
        return False
    holders = (it for it in others if reserved_at(it) < e.t0)
    return all(_sent_commit(it) and it.code != "YD004" and it.t1 < e.t0 for it in holders)


def check_closed_ids(c: Case, tries: dict[str, list[Event]]) -> set[str]:
    """Gives the ids whose entry, if it changes nothing, is the one that closed them."""
    entries: defaultdict[str, list[bool]] = defaultdict(list)
    for _, request, _, changed in c.log.ledger:
        if request:
            entries[request].append(changed)
    closed = set[str]()
    for name, sent in tries.items():
        refused = [e for e in sent if e.code == "YD004"]
        has_outcome = any(not e.code or is_about_data(e.code) for e in sent)
        for e in refused:
            rivals = [it for it in sent if it is not e and it.t0 < e.t1]
            cause = bool(rivals) and any(map(_may_have_reserved, (e, *rivals)))
            c.check("YD004-is-true", e.args[3] and cause, e)
            c.check("next-id", e.args[5] == next_id(name), e)
            c.check("closed-id", entries[name] == [False] and not has_outcome, e, entries[name])
            c.checked["  of those, at a stalled COMMIT"] += len(e.out) == len(e.args[4])
        for e in sent:
            if any(it.t1 < e.t0 for it in refused):
                c.check("closed-for-good", not e.out and e.code in ("YD004", "40003", *AWAY), e)
        if any(entries[name]) and any(reserved_at(e) < inf for e in sent):
            c.check("reserved-id", any(_may_be_first(e, sent) for e in sent), sent[0])
        # The run may end before anyone is told.
        is_untold = any(e.code in UNKNOWN for e in sent) and any(map(_may_have_reserved, sent))
        if refused or is_untold and not has_outcome:
            closed.add(name)
    copies = Counter(name.partition("#try-")[0] for name, it in entries.items() if any(it))
    for name in closed:
        c.check("once", len(entries[name]) <= 1, tries[name][0], entries[name])
        c.check("once-over-all-ids", copies[name.partition("#try-")[0]] <= 1, tries[name][0])
    return closed

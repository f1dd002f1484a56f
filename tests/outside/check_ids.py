"""Closed request ids: each has a cause, saves nothing, and leads to one next id."""

from collections import Counter, defaultdict

from case import Case
from clerks import is_about_data
from record import UNKNOWN, Event


def next_id(name: str) -> str:
    first, _, number = name.partition("#try-")
    return f"{first}#try-{int(number or 1) + 1}"


def _may_have_reserved(e: Event) -> bool:
    """It met an error in a savepoint, or was in one for a statement whose answer never came."""
    depth = 0
    for n, (sql, _, guarded) in enumerate(e.args[4][: len(e.out) + 1]):
        is_error = e.out[n][0].startswith("!") if n < len(e.out) else e.code not in ("", "YD004")
        if is_error and (guarded or depth):
            return True
        depth += (sql == "SAVEPOINT s") - (sql == "RELEASE s")
    return False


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
            cause = any(it is not e and it.t0 < e.t1 and _may_have_reserved(it) for it in sent)
            c.check("YD004-is-true", e.args[3] and (cause or _may_have_reserved(e)), e)
            c.check("next-id", e.args[5] == next_id(name), e)
            c.check("closed-id", entries[name] == [False] and not has_outcome, e, entries[name])
            c.checked["  of those, at a stalled COMMIT"] += len(e.out) == len(e.args[4])
        # The run may end before anyone is told.
        is_untold = any(e.code in UNKNOWN for e in sent) and any(map(_may_have_reserved, sent))
        if refused or is_untold and not has_outcome:
            closed.add(name)
    copies = Counter(name.partition("#try-")[0] for name, it in entries.items() if any(it))
    for name in closed:
        c.check("once-over-all-ids", copies[name.partition("#try-")[0]] <= 1, tries[name][0])
    return closed

"""The rules that need no model: what the log must hold, and which positions may be shown when."""

from base64 import b64encode
from bisect import bisect_right
from collections import defaultdict
from itertools import pairwise

from findings import Findings, Rule
from history import DATA_ERRORS, IO_ERROR, UNKNOWN, History, Peak
from record import OK, ROLLED_BACK, Operation, Sample, summarize
from statements import AUDITOR, FIRST_PASSWORD, SETUP, takes_locks


def writes(history: History, findings: Findings) -> None:
    """Each entry is one client's write, sent before it committed, and in the log once."""
    for tag, entries in history.chain.tagged.items():
        entry, attempts = entries[0], history.attempts.get(tag, [])
        if tag == SETUP:
            continue
        sent = bool(attempts) and entry.actor == attempts[0].role
        if not findings.expect(Rule.ACCOUNTED, sent, "nobody sent", entry):
            continue
        first = attempts[0]
        findings.expect(Rule.ONCE, len(entries) == 1, "written twice:", entries)
        findings.expect(
            Rule.UNWRITTEN,
            any(_may_have_written(attempt) for attempt in attempts),
            f"reported as not written, but at {entry.position}:",
            attempts,
        )
        shown = history.known.before(first.began)
        problem = f"landed at {entry.position}, but {shown} was shown before it was sent:"
        findings.expect(Rule.ORDER, entry.position > shown, problem, first)
        for attempt in attempts:
            if attempt.outcome == OK:
                problem = f"the log has it at {entry.position}:"
                findings.expect(Rule.SAVED, attempt.position == entry.position, problem, attempt)


def blank_entries(history: History, findings: Findings) -> None:
    """Each has a transaction of its own that only took locks, and was sent before it."""
    sent = [
        history.known.before(o.began)
        for o in history.operations
        if takes_locks(o) and len(o.steps) == 1 and _may_have_written(o)
    ]
    for count, entry in enumerate(history.chain.blank):
        explained = count < len(sent) and sent[count] < entry.position
        findings.expect(Rule.ACCOUNTED, explained, "nobody sent", entry)


def _may_have_written(attempt: Operation) -> bool:
    if attempt.named and attempt.outcome in DATA_ERRORS | UNKNOWN:
        return True  # A named write's error is an entry too, and needs no COMMIT.
    return attempt.committing and attempt.outcome in {OK, *UNKNOWN}


def retries(history: History, findings: Findings) -> None:
    for first, *later in history.attempts.values():
        if not later:
            continue
        answers = {
            (attempt.outcome, attempt.position, *attempt.results)
            for attempt in (first, *later)
            if attempt.steps == first.steps and attempt.outcome in {OK, *DATA_ERRORS}
        }
        findings.expect(Rule.ONCE, len(answers) <= 1, "a retry's answer differs:", first, later)
        for attempt in later:
            if attempt.steps != first.steps:
                refused = attempt.outcome in {"22023", "YD003", *UNKNOWN}
                findings.expect(Rule.ONCE, refused, "one id served two transactions:", attempt)


def positions(history: History, findings: Findings) -> None:
    """Each answer is at a position that its kind of read allows."""
    answers: dict[tuple[object, ...], Operation] = {}
    for operation in history.operations:
        if operation.outcome != OK:
            continue
        position, (name, params) = operation.position, operation.steps[0]
        needed = history.oldest_needed(operation)
        if operation.mode == "token":
            findings.expect(Rule.TOKEN, position >= operation.at, "stale:", operation)
        elif operation.mode != "fresh":
            findings.expect(Rule.AS_OF, position == needed, f"not at {needed}:", operation)
        elif not operation.named and name != "diff":
            shown = history.known.before(operation.began)
            findings.expect(Rule.FRESH, position >= shown, f"{shown} was shown before", operation)
        if needed is not None:
            horizon = history.promised_horizon.before(operation.began)
            findings.expect(Rule.HORIZON, needed >= horizon, f"below {horizon}:", operation)
        if operation.mode == "position" and not name.endswith("_history"):
            other = answers.setdefault((name, position, *params), operation)
            if other is not operation:
                same = other.results == operation.results
                findings.expect(Rule.SAME_BYTES, same, "answers differ:", other, operation)


def _refusal_is_justified(history: History, operation: Operation) -> bool:
    outcome, shown = operation.outcome, history.known.before(operation.began)
    if outcome == "YD001" and operation.mode == "time":
        return operation.at >= history.chain.times[min(shown, history.chain.end)]
    if outcome == "YD001":
        return operation.at > shown
    if outcome == "YD002":
        needed = history.oldest_needed(operation)
        return needed is not None and needed < history.horizons(operation)[-1]
    if outcome == "22023":
        return operation.named and operation.steps != history.attempts[operation.tag][0].steps
    if outcome == "40003":
        sent = bool(operation.tag) and (operation.committing or operation.named)
        # Clocks may run 2% apart.
        timed_out = operation.ended - operation.began >= 0.98 * operation.wait_limit
        return sent and (
            timed_out
            or history.saw_recovery(operation)
            or history.may_be_damaged(operation)
            or history.saw_disk_fail(operation)
        )
    if outcome == "57P03":
        return history.met_failing_disk(operation) and IO_ERROR in operation.message
    if outcome == "40001":
        return bool(operation.tag) and bool(operation.results)
    if outcome == "XX001":
        return history.may_be_damaged(operation)
    if outcome == "42501":
        return operation.role == AUDITOR
    # The replay judges those that depend on rows, and `timing` those that depend on faults.
    return outcome in {*DATA_ERRORS, *UNKNOWN, "YD003", ROLLED_BACK}


def refusals(history: History, findings: Findings) -> None:
    for operation in history.operations:
        if operation.outcome != OK:
            justified = _refusal_is_justified(history, operation)
            findings.expect(Rule.REFUSAL, justified, "no reason for", operation)


def access(history: History, findings: Findings) -> None:
    """The auditor reads nothing once a REVOKE has returned, and is not refused while granted."""
    changes = history.logged("grant", "revoke")
    at = [0, *(position for position, _ in changes)]
    granted = [False, *(operation.steps[0].name == "grant" for _, operation in changes)]
    revoked = Peak((o.ended, o.position) for o in history.acknowledged("revoke"))
    for operation in history.operations:
        if operation.role != AUDITOR or operation.outcome not in (OK, "42501"):
            continue
        floor = history.known if operation.mode == "fresh" else revoked
        low, high = floor.before(operation.began), history.ceiling(operation.ended)
        states = granted[bisect_right(at, low) - 1 : bisect_right(at, high)]
        if operation.outcome == OK:
            findings.expect(Rule.REVOKED, True in states, "answered while revoked:", operation)
        else:
            findings.expect(Rule.REFUSAL, False in states, "refused while granted:", operation)


def logins(history: History, findings: Findings) -> None:
    """Once a password's change has returned, no projection takes an older one, or refuses it."""
    changes = history.logged("set_password", "drop_clerk")
    at = [0, *(position for position, _ in changes)]
    passwords = [FIRST_PASSWORD, *(operation.steps[-1].params[0] for _, operation in changes)]
    returned = Peak((o.ended, position) for position, o in changes if o.outcome == OK)
    for login in history.logins:
        low, high = returned.before(login.began), history.ceiling(login.ended)
        current = set(passwords[bisect_right(at, low) - 1 : bisect_right(at, high)])
        if login.outcome == OK:
            findings.expect(Rule.LOGIN, login.password in current, "an old password:", login)
        elif login.outcome == "28P01":
            findings.expect(Rule.LOGIN, current != {login.password}, "the right password:", login)


def hashes(history: History, findings: Findings) -> None:
    """Whatever a projection showed of the log is what the log holds at the end."""
    chain = history.chain
    for samples in history.samples.values():
        for sample in samples:
            is_sound = sample.state != "failed" or history.failed_with_its_disk(sample)
            findings.expect(Rule.HASH, is_sound, "a node failed:", sample)
            shown = (sample.position, sample.hash), (sample.durable, sample.durable_hash)
            for position, digest in shown:
                if position is not None and digest is not None:
                    findings.expect(Rule.HASH, chain.hash(position) == digest, "differs:", sample)
    for operation in history.acknowledged("applied") + history.acknowledged("log"):
        end = operation.position
        after, until = map(int, operation.steps[0].params or (end - 1, end))
        rows = [(str(p), f"\\x{chain.hash(p)}") for p in range(after + 1, min(until, end) + 1)]
        same = operation.results == [summarize(len(rows), rows)]
        findings.expect(Rule.HASH, same, "differs:", operation)
    for operation in history.acknowledged("clock"):
        time = chain.times[min(operation.position, chain.end)]
        same = operation.results == [summarize(1, [(str(time),)])]
        findings.expect(Rule.ANSWER, same, f"the time was {time}:", operation)
    for operation in history.acknowledged("checkpoint"):
        root = b64encode(chain.tree.root(0, operation.position)).decode()
        same = operation.results == [summarize(1, [(str(operation.position), root)])]
        findings.expect(Rule.HASH, same, f"the root is {root}:", operation)


def proofs(history: History, findings: Findings) -> None:
    tree = history.chain.tree
    for name, prove, less in (
        ("inclusion", tree.inclusion, 1),
        ("consistency", tree.consistency, 0),
    ):
        for operation in history.acknowledged(name):
            position, size = map(int, operation.steps[0].params)
            rows = [(f"\\x{digest.hex()}",) for digest in prove(position - less, 0, size)]
            same = operation.results == [summarize(len(rows), rows)]
            findings.expect(Rule.HASH, same, "another proof:", operation)


def locks_held(history: History, findings: Findings) -> None:
    """One that only locked a row, and succeeded, has an entry before that row's next write."""
    blanks = [entry.position for entry in history.chain.blank] + [history.chain.end + 1]
    written: dict[object, list[int]] = defaultdict(list)
    for position, write in history.writes.items():
        for name, params in write.steps:
            if name == "ring_up":
                written[params[0]].append(position)
    for operation in history.acknowledged("lock_till"):
        if len(operation.steps) == 1:
            writes = written[operation.steps[0].params[0]]
            proof = blanks[bisect_right(blanks, min(operation.position, history.chain.end))]
            held = bisect_right(writes, operation.position) == bisect_right(writes, proof)
            findings.expect(Rule.QUEUE, held, "written under its lock:", operation)


def monotonic(history: History, findings: Findings) -> None:
    """The applied position never falls, even across restarts. Nor does the durable one."""
    reports: dict[str, list[tuple[float, float, int]]] = defaultdict(list)
    for operation in history.acknowledged("applied"):
        reports[operation.address].append((operation.began, operation.ended, operation.position))
    for address, samples in history.samples.items():
        reports[address] += [(s.began, s.ended, s.position or 0) for s in samples if s.hash]
        if any(sample.hash for sample in samples):
            _durable_rises(history, [s for s in samples if s.state != "down"], findings)
    for address, seen in reports.items():
        peak = Peak((ended, position) for _, ended, position in seen)
        for began, _, position in seen:
            highest = peak.before(began)
            problem = f"{address} went from {highest} to {position} at {began}"
            findings.expect(Rule.MONOTONIC, position >= highest, problem)


def _durable_rises(history: History, samples: list[Sample], findings: Findings) -> None:
    """Only a lost disk lowers it. To report none hides no fall, and needs a cause each time."""
    last: Sample | None = None
    refilled = 0.0
    for previous, sample in pairwise([samples[0], *samples]):
        if sample.durable is None:
            blank = last is None or not last.durable
            caused = blank or history.disk_was_hurt(sample.name, refilled, sample.ended)
            excused = caused and sample.state != "serving"
            findings.expect(Rule.MONOTONIC, excused, "no durable position:", last, sample)
            continue
        if last and not history.disk_was_lost(sample.name, last.began, sample.ended):
            rose = sample.durable >= (last.durable or 0)
            findings.expect(Rule.MONOTONIC, rose, "durable fell:", last, sample)
        if previous.durable is None:
            refilled = previous.began
        last = sample

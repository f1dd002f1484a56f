"""Each answered read has one true record. Only a synced role's may go, with a lost disk."""

import math
from collections import defaultdict

from findings import Findings, Rule
from history import History, Peak
from record import LARGEST_CLOCK_ERROR, OK, WRONG_CLOCK, Operation, ReadRow
from statements import GAP, SYNCED_ROLES

#: A record has committed this long after its read, if the log is keeping up.
BATCH_SECONDS = 0.3
WIPES = {"wipe", "wipe-six", "lose-readers", "reboot-all-and-lose-readers"}
#: Is in the cause of a gap for lost witnesses. No fault loses more than a minority.
LOST_WITNESSES = "log replicas"
#: How far a projection's clock may be from the recorder's, unless it has been made to jump.
CLOCK_SECONDS = 0.1


def covers(gap: ReadRow, read: Operation, history: History) -> bool:
    """Whether the read may have been recorded within the gap."""
    has_jumped = any(m.kind == "jump-clock" and gap.projection in m.nodes for m in history.marks)
    error = math.inf if has_jumped else CLOCK_SECONDS
    if WRONG_CLOCK in history.faults_on(gap.projection, gap.began, gap.ended):
        error += LARGEST_CLOCK_ERROR
    return gap.began - error <= read.ended and read.began <= gap.ended + error


def recorded(history: History, findings: Findings, slack: float) -> None:
    rows: dict[str, list[ReadRow]] = defaultdict(list)
    for row in history.reads:
        rows[row.trace].append(row)
    names = {s.address: s.name for samples in history.samples.values() for s in samples if s.name}
    gaps, excused = rows.pop(GAP, []), 0
    answered: list[tuple[float, int]] = []
    for read in (o for o in history.operations if o.steps[0].name == "traced"):
        trace, name = str(read.steps[0].params[1]), names.get(read.address, "")
        found = rows.pop(trace, [])
        if read.outcome != OK:
            findings.expect(Rule.READ_LOG, len(found) <= 1, "recorded twice:", read, found)
            continue
        until = read.ended + BATCH_SECONDS + slack
        may_go = not found and read.role in SYNCED_ROLES
        if may_go and history.disk_was_lost(name, read.began, until):
            excused += 1
            # A copy of a folder that is only seconds old cannot be told from the folder.
            if WIPES & history.faults_on(name, read.began, until):
                is_shown = any(covers(gap, read, history) for gap in gaps if gap.projection == name)
                findings.expect(Rule.READ_LOG, is_shown, "lost, and in no gap:", read, gaps)
            continue
        said = [(row.role, row.projection, row.position) for row in found]
        true = said == [(read.role, name, read.position)]
        findings.expect(Rule.READ_LOG, true, "the read log has", found, "for", read)
        if read.role not in SYNCED_ROLES:
            answered += [(read.ended, row.entry) for row in found]
    owed = Peak(answered)
    for query in history.acknowledged("readers"):
        entry = owed.before(query.began)
        findings.expect(Rule.READ_LOG, entry <= query.position, "misses entry", entry, query)
    for gap in gaps:
        findings.expect(Rule.READ_LOG, LOST_WITNESSES not in gap.cause, "a false gap:", gap)
    findings.expect(Rule.READ_LOG, not rows, "nobody sent", list(rows)[:3])
    findings.notes.append(f"read log: {excused} traced reads went with a disk")

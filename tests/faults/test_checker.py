"""The checker passes a real record, and names the right rule after each kind of doctoring.

$RECORD is the record of a run that passed. `run` makes one.
"""

import os
import pickle
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import pytest
from chain import HORIZON_KEY, decode, extend
from checker import check, stages
from findings import Findings, Rule
from history import IO_ERROR, History
from record import (
    DAMAGE,
    FAILING_DISK,
    HEALED,
    OK,
    POWER_LOSS,
    STALL,
    STORM,
    WRONG_CLOCK,
    Login,
    LogRow,
    Mark,
    Operation,
    ReadRow,
    Record,
    Sample,
    Step,
    load,
)
from safety import refusals
from statements import AUDITOR, FIRST_PASSWORD, GAP, INSPECTOR, LOOKOUT, TILLS
from timing import entry_times, stale_after

SLACK = 30
RECORD = "the record of this statement to be saved"
Doctor = Callable[[Record], None]
DOCTORS: list[tuple[Rule, Doctor]] = []


def caught_by(rule: Rule) -> Callable[[Doctor], None]:
    return lambda doctor: DOCTORS.append((rule, doctor))


@pytest.fixture(scope="session")
def original() -> bytes:
    record = load(Path(os.environ["RECORD"]))
    record.log = list(record.log)
    record.operations.sort(key=lambda operation: operation.began)
    return pickle.dumps(record)


def find(record: Record, name: str = "", **fields: object) -> Operation:
    """The middle one of the operations like this. By default, plain ones that succeeded."""
    fields = {"outcome": OK, "named": False, "style": "batch"} | fields
    roles = [fields["role"]] if "role" in fields else ["admin", LOOKOUT]
    alike = [
        operation
        for operation in record.operations
        if name in ("", operation.steps[0].name)
        and operation.role in roles
        and all(getattr(operation, key) == value for key, value in fields.items())
    ]
    return alike[len(alike) // 2]


def transfer(record: Record, **fields: object) -> Operation:
    return find(record, "add", **fields)


def last_moment(record: Record) -> float:
    return max(operation.ended for operation in record.operations)


def add_at_end(record: Record, like: Operation, after: float = 1) -> Operation:
    moment = last_moment(record) + after
    record.operations.append(replace(like, began=moment, ended=moment + 0.001))
    return record.operations[-1]


def refuse(operation: Operation, code: str) -> None:
    operation.outcome, operation.results, operation.position = code, [], 0


def newest_sample(record: Record) -> Sample:
    return max((sample for sample in record.samples if sample.hash), key=lambda s: s.began)


def row_at(record: Record, position: int) -> LogRow:
    return list(record.log)[position - 1]


def add_entry(record: Record, like: LogRow) -> None:
    """Appends a copy of an entry, with its position, time and hash put right."""
    *_, last = record.log
    position, data = last.position + 1, bytes.fromhex(like.bytes)
    varint = bytes([position & 0x7F | 0x80, position >> 7 & 0x7F | 0x80, position >> 14])
    rest = data[data.index(like.time.to_bytes(8, "little")) + 8 :]
    data = b"\x01" + varint + b"\x01" + last.time.to_bytes(8, "little") + rest
    assert decode(data).position == position
    digest = extend(bytes.fromhex(last.hash), data).hex()
    row = replace(like, position=position, time=last.time, bytes=data.hex(), hash=digest)
    record.log = [*record.log, row]


@caught_by(Rule.CHAIN)
def changed_entry(record: Record) -> None:
    row_at(record, transfer(record).position).bytes += "00"


@caught_by(Rule.CHAIN)
def missing_entry(record: Record) -> None:
    gone = transfer(record).position
    record.log = [row for row in record.log if row.position != gone]


@caught_by(Rule.SALTED)
def salt_used_twice(record: Record) -> None:
    row, other = row_at(record, transfer(record).position), row_at(record, 2)
    row.bytes = other.bytes[:26] + row.bytes[26:]


@caught_by(Rule.SALTED)
def entry_without_salt(record: Record) -> None:
    row = row_at(record, transfer(record).position)
    row.bytes = "01" + row.bytes[26:]


@caught_by(Rule.ACCOUNTED)
def write_that_nobody_sent(record: Record) -> None:
    record.operations.remove(transfer(record))


@caught_by(Rule.ACCOUNTED)
def blank_entry_that_nobody_sent(record: Record) -> None:
    lone = [Step("lock_till", [till]) for till in range(TILLS)]
    record.operations = [o for o in record.operations if len(o.steps) > 1 or o.steps[0] not in lone]


@caught_by(Rule.SAVED)
def acknowledged_write_lost(record: Record) -> None:
    transfer(record).tag = "lost"


@caught_by(Rule.SAVED)
def log_lost_its_tail(record: Record) -> None:
    record.log = list(record.log)[: transfer(record).position]


@caught_by(Rule.SAVED)
def acknowledged_at_wrong_position(record: Record) -> None:
    transfer(record).position += 1


@caught_by(Rule.UNWRITTEN)
def refused_write_landed(record: Record) -> None:
    refuse(transfer(record), "YD003")


@caught_by(Rule.UNWRITTEN)
def rolled_back_write_landed(record: Record) -> None:
    transfer(record, style="interactive").outcome = "rolled-back"


@caught_by(Rule.ONCE)
def write_landed_twice(record: Record) -> None:
    add_entry(record, row_at(record, transfer(record, named=True).position))


@caught_by(Rule.ONCE)
def retry_got_another_position(record: Record) -> None:
    add_at_end(record, transfer(record, named=True)).position += 1


@caught_by(Rule.ONCE)
def request_id_served_other_statements(record: Record) -> None:
    add_at_end(record, transfer(record, named=True)).steps = [Step("add", [1, 1])]


@caught_by(Rule.ANSWER)
def wrong_historical_answer(record: Record) -> None:
    find(record, "balance", mode="position").results[0] += "0"


@caught_by(Rule.ANSWER)
def answer_from_another_position(record: Record) -> None:
    find(record, "total", mode="position").results = ["1:30000|1"]


@caught_by(Rule.ANSWER)
def history_lacks_versions(record: Record) -> None:
    find(record, "account_history").results = ["0:"]


@caught_by(Rule.ANSWER)
def plain_listing_lacks_versions(record: Record) -> None:
    find(record, "plain_account_history").results = ["0:"]


@caught_by(Rule.ANSWER)
def lost_update(record: Record) -> None:
    write = find(record, "increment")
    write.steps = [Step("increment", [write.steps[0].params[0], 100_000])]


@caught_by(Rule.ANSWER)
def write_built_on_a_guess_that_never_committed(record: Record) -> None:
    """Two writes to a busy row, of which the second saw a value that the first did not leave."""
    writes = [o for o in record.operations if o.outcome == OK and o.steps[0].name == "turn_and_see"]
    seen = [write for write in writes if write.results[0] != "0:" and not write.named]
    first, second = sorted(seen, key=lambda write: write.position)[-2:]
    second.results[0] = first.results[0]


@caught_by(Rule.ANSWER)
def no_op_decided_on_a_guess(record: Record) -> None:
    find(record, "dial", named=False, mode="fresh").results[0] = "1:2|never"


@caught_by(Rule.ANSWER)
def guessed_position_shown(record: Record) -> None:
    read = find(record, "dial_version")
    read.results[0] = f"{read.results[0].split('|')[0]}|{2**63 - 1}"


@caught_by(Rule.ANSWER)
def transaction_read_what_it_should_not(record: Record) -> None:
    transfer(record, style="interactive").results[0] = "1:other,"


@caught_by(Rule.ANSWER)
def dirty_read_before_rollback(record: Record) -> None:
    find(record, style="interactive", outcome="rolled-back").results[0] = "1:never"


@caught_by(Rule.ANSWER)
def now_is_not_the_time_of_the_position(record: Record) -> None:
    find(record, "clock").results[0] += "0"


@caught_by(Rule.ORDER)
def write_ordered_before_an_earlier_one(record: Record) -> None:
    write = transfer(record)
    write.began = write.ended = last_moment(record)


@caught_by(Rule.ORDER)
def position_shown_before_it_committed(record: Record) -> None:
    sample = newest_sample(record)
    sample.began = sample.ended = transfer(record).began - 0.001


@caught_by(Rule.FRESH)
def stale_plain_read(record: Record) -> None:
    add_at_end(record, find(record, "balance", mode="fresh"))


@caught_by(Rule.TOKEN)
def stale_token_read(record: Record) -> None:
    read = find(record, "balance", mode="token")
    read.at = read.position + 1


@caught_by(Rule.AS_OF)
def other_position_answered(record: Record) -> None:
    find(record, mode="position").at += 1


@caught_by(Rule.AS_OF)
def other_time_answered(record: Record) -> None:
    read = find(record, mode="time")
    read.at = row_at(record, read.position).time - 1


@caught_by(Rule.SAME_BYTES)
def projections_disagree(record: Record) -> None:
    add_at_end(record, find(record, "unordered")).results = ["7:other"]


@caught_by(Rule.HORIZON)
def answered_below_the_horizon(record: Record) -> None:
    read = find(record, mode="position")
    add_at_end(record, read).steps = [Step("advance_horizon", [read.at + 1])]
    add_at_end(record, read)


@caught_by(Rule.REVOKED)
def answered_without_a_grant(record: Record) -> None:
    read = replace(find(record, "balance", mode="position"), role=AUDITOR, began=0, ended=1)
    record.operations.append(read)


def log_in_at_end(record: Record, password: str, outcome: str) -> None:
    moment = last_moment(record) + 1
    record.logins.append(Login("", password, moment, moment, outcome))


@caught_by(Rule.LOGIN)
def old_password_accepted(record: Record) -> None:
    log_in_at_end(record, FIRST_PASSWORD, OK)


@caught_by(Rule.LOGIN)
def right_password_refused(record: Record) -> None:
    record.logins.append(Login("", FIRST_PASSWORD, 0, 0, "28P01"))


def constrain_at(record: Record, name: str, position: int) -> None:
    add = Operation([Step(f"add_{name}")], outcome=OK, results=["0:"], position=position)
    record.operations.append(add)


@caught_by(Rule.CONSTRAINT)
def constraint_added_over_a_row_that_breaks_it(record: Record) -> None:
    constrain_at(record, "check", find(record, "overdose").position)


@caught_by(Rule.CONSTRAINT)
def parent_deleted_under_a_foreign_key(record: Record) -> None:
    closings = [o for o in record.operations if o.steps[0].name == "close_ward"]
    constrain_at(
        record, "foreign_key", next(o for o in closings if o.results == ["1:"]).position - 1
    )


@caught_by(Rule.REFUSAL)
def constraint_enforced_before_anyone_added_it(record: Record) -> None:
    moment = record.operations[0].ended + 0.001
    write = Operation([Step("overdose", [1])], tag="early", began=moment, ended=moment)
    record.operations.append(replace(write, outcome="23514"))


@caught_by(Rule.ANSWER)
def past_shown_with_other_columns(record: Record) -> None:
    find(record, "forms").results[0] += "|7"


@caught_by(Rule.SAVED)
def acknowledged_schema_change_lost(record: Record) -> None:
    last = add_at_end(record, find(record, "all_accounts"))
    last.steps, last.tag = [Step("drop_forms"), Step("create_forms")], "lost"


@caught_by(Rule.RETENTION)
def horizon_moved_inside_the_period(record: Record) -> None:
    *_, last = record.log
    write = bytes([1, len(HORIZON_KEY)]) + HORIZON_KEY + b"\x08" + last.position.to_bytes(8, "big")
    mark = last.time.to_bytes(8, "little") + b"\x04" + bytes(3) + write
    add_entry(record, replace(last, actor="", request_id="", bytes=mark.hex()))


@caught_by(Rule.REFUSAL)
def committed_position_called_future(record: Record) -> None:
    refuse(add_at_end(record, find(record, mode="position")), "YD001")


@caught_by(Rule.REFUSAL)
def retained_position_called_expired(record: Record) -> None:
    read = find(record, "balance", mode="fresh")
    read.mode, read.at = "position", read.position
    refuse(read, "YD002")


@caught_by(Rule.REFUSAL)
def constraint_error_without_cause(record: Record) -> None:
    find(record, outcome="23514").steps = [Step("add", [1, 1])]


@caught_by(Rule.REFUSAL)
def conflict_that_should_have_run_again(record: Record) -> None:
    find(record, outcome="23514").outcome = "40001"


@caught_by(Rule.REFUSAL)
def internal_error(record: Record) -> None:
    refuse(find(record, "balance"), "XX000")


@caught_by(Rule.REFUSAL)
def damage_reported_on_a_sound_disk(record: Record) -> None:
    record.marks = [replace(mark, kind="wipe") if mark.nodes else mark for mark in record.marks]
    refuse(find(record, "balance"), "XX001")


@pytest.mark.parametrize(
    ("story", "is_wrong"),
    [
        (f"{DAMAGE} ask", False),
        (f"{DAMAGE} ask repair", False),
        (f"{DAMAGE} repair ask", True),
        (f"{DAMAGE} refill ask", True),
        (f"{DAMAGE} {DAMAGE} repair ask", False),
        (f"{DAMAGE} {DAMAGE} repair repair ask", True),
        (f"{DAMAGE} repair {DAMAGE} ask", False),
        (f"{DAMAGE} {STORM} repair ask", False),
        (f"{DAMAGE} {STORM} repair repair ask", True),
        (f"{DAMAGE} repair {STORM} ask", True),
        (f"{DAMAGE} {STALL} repair ask", True),
    ],
)
def test_damage_may_be_reported_until_each_file_is_mended(story: str, is_wrong: bool) -> None:
    record, repaired = Record([], [], [], [], [], []), 0
    for moment, what in enumerate(["start", *story.split()], 1):
        repaired += what == "repair"
        sample = Sample("a", moment, moment, "serving", "proj1", copying=what == "refill")
        record.samples.append(replace(sample, repaired=repaired))
        if what == "ask":
            read = Operation([Step("balance")], address="a", outcome="XX001")
            record.operations.append(replace(read, began=moment, ended=moment + 1.5))
        elif what in (DAMAGE, STORM, STALL):
            record.marks.append(Mark(moment, what, ["proj1"]))
    findings = Findings()
    refusals(History(record, findings), findings)
    assert (Rule.REFUSAL in findings.violations) == is_wrong


@caught_by(Rule.MONOTONIC)
def applied_position_fell(record: Record) -> None:
    add_at_end(record, find(record, "applied"))


@caught_by(Rule.MONOTONIC)
def durable_position_fell(record: Record) -> None:
    sample = newest_sample(record)
    sample.durable, sample.durable_hash = 1, row_at(record, 1).hash


@caught_by(Rule.MONOTONIC)
def durable_position_fell_with_the_power(record: Record) -> None:
    sample = newest_sample(record)
    record.marks.append(Mark(sample.began - 0.001, POWER_LOSS, [sample.name]))
    sample.durable, sample.durable_hash = 1, row_at(record, 1).hash


def report_at_end(record: Record, fault: str, *durable: int | None) -> None:
    """After a fault on its disk, a projection reports these, each with a sample of its own."""
    sample, moment = newest_sample(record), last_moment(record) + 1
    record.marks += [Mark(moment, fault, [sample.name]), Mark(moment + 1, HEALED, [])]
    for second, position in enumerate(durable, 2):
        began = moment + second
        seen = Sample(sample.address, began, began, "recovering", sample.name, durable=position)
        record.samples.append(seen)


@caught_by(Rule.MONOTONIC)
def durable_position_fell_with_damage(record: Record) -> None:
    report_at_end(record, DAMAGE, 1)


@caught_by(Rule.MONOTONIC)
def fall_hidden_by_reporting_none(record: Record) -> None:
    report_at_end(record, DAMAGE, None, 1)


@caught_by(Rule.MONOTONIC)
def store_emptied_twice_for_one_damage(record: Record) -> None:
    report_at_end(record, DAMAGE, None, 10**9, None)


@caught_by(Rule.MONOTONIC)
def served_with_no_durable_position(record: Record) -> None:
    report_at_end(record, DAMAGE, None)
    record.samples[-1].state = "serving"


@caught_by(Rule.HASH)
def applied_hash_differs(record: Record) -> None:
    newest_sample(record).hash = row_at(record, 1).hash


@caught_by(Rule.HASH)
def projection_showed_a_discarded_entry(record: Record) -> None:
    find(record, "log").results[0] += "0"


@caught_by(Rule.HASH)
def checkpoint_of_another_tree(record: Record) -> None:
    find(record, "checkpoint").results[0] += "A"


@caught_by(Rule.HASH)
def proof_of_another_entry(record: Record) -> None:
    proof = find(record, "inclusion")
    position, size = map(int, proof.steps[0].params)
    proof.steps = [Step("inclusion", [position % size + 1, size])]


@caught_by(Rule.ANSWER)
def receipt_for_another_answer(record: Record) -> None:
    find(record, "receipt").results[0] += "0"


@caught_by(Rule.STALE_AFTER)
def answered_long_after_losing_the_log(record: Record) -> None:
    for sample in record.samples:
        sample.staleness_ms = 60_000


@caught_by(Rule.WAIT_LIMIT)
def waited_past_the_limit(record: Record) -> None:
    read = add_at_end(record, find(record, "all_accounts"))
    read.waited = read.wait_limit + SLACK + 1


@caught_by(Rule.WAIT_LIMIT)
def constraint_never_ended(record: Record) -> None:
    add = add_at_end(record, find(record, "all_accounts"))
    add.steps, add.tag = [Step("add_check")], "last"
    refuse(add, "YD003")
    add.waited = add.wait_limit + SLACK + 1


@caught_by(Rule.CATCH_UP)
def stayed_behind_after_healing(record: Record) -> None:
    end, sample = last_moment(record), newest_sample(record)
    record.marks += [Mark(end + 1, "pause", []), Mark(end + 2, HEALED, [])]
    late = end + 10 + SLACK
    record.samples.append(replace(sample, began=late, ended=late, position=1, apply_rate=10**5))


@caught_by(Rule.BYSTANDER)
def timed_out_for_another_nodes_fault(record: Record) -> None:
    read = add_at_end(record, find(record, "balance"), after=2)
    record.marks += [Mark(read.began - 1, "starve", [], "log1"), Mark(read.ended + 1, HEALED, [])]
    read.wait_limit = SLACK + 1
    refuse(read, "YD003")


@caught_by(Rule.CATCH_UP)
def slowness_hidden_by_a_low_report(record: Record) -> None:
    """It replays its log in a second, and then sits idle for all that the reported rate allows."""
    end, sample = last_moment(record), newest_sample(record)
    record.marks += [Mark(end + 1, "wipe", [sample.name]), Mark(end + 2, HEALED, [])]
    replaying = replace(sample, state="recovering", position=None, hash=None, apply_rate=1)
    for tenth in (*range(1, 10), 10 * (SLACK + 5)):
        moment, replayed = end + 2 + tenth / 10, (sample.position or 0) * tenth // 10
        record.samples.append(replace(replaying, began=moment, ended=moment, replayed=replayed))


@caught_by(Rule.AVAILABLE)
def timed_out_with_no_fault(record: Record) -> None:
    read = add_at_end(record, find(record, "balance"), after=SLACK + 2)
    read.wait_limit = SLACK + 1
    refuse(read, "YD003")


def unknown_outcome_at_end(record: Record, damaged: bool, state: str) -> Operation:
    """A write that gets 40003 at once, long after the last healing."""
    sample = newest_sample(record)
    write = add_at_end(record, transfer(record), after=SLACK + 4)
    write.tag, write.address, write.wait_limit = "last", sample.address, SLACK + 1
    refuse(write, "40003")
    # The run's own damage is seen to be mended first. It still explains the errors that it caused.
    mended = write.began - SLACK - 3.5
    mending = Sample(sample.address, mended, mended, "recovering", sample.name, durable=10**9)
    record.samples.append(replace(mending, copying=True))
    record.samples.append(replace(mending, began=mended + 0.1, ended=mended + 0.1, state="serving"))
    if damaged:
        moment = write.began - SLACK - 3
        record.marks += [Mark(moment, DAMAGE, [sample.name]), Mark(moment + 1, HEALED, [])]
    seen = Sample(sample.address, write.began, write.ended, state, sample.name, durable=10**9)
    record.samples.append(replace(seen, copying=state == "recovering"))
    return write


@caught_by(Rule.REFUSAL)
def outcome_unknown_before_the_wait_limit(record: Record) -> None:
    unknown_outcome_at_end(record, damaged=False, state="serving")


@caught_by(Rule.AVAILABLE)
def rebuilt_with_no_damage(record: Record) -> None:
    unknown_outcome_at_end(record, damaged=False, state="recovering")


@caught_by(Rule.AVAILABLE)
def outcome_unknown_with_damage_but_no_rebuild(record: Record) -> None:
    unknown_outcome_at_end(record, damaged=True, state="serving")


@caught_by(Rule.AVAILABLE)
def outcome_unknown_in_a_recovery_that_mends_nothing(record: Record) -> None:
    unknown_outcome_at_end(record, damaged=True, state="recovering")
    record.samples[-1].copying = False


@caught_by(Rule.AVAILABLE)
def timed_out_in_a_late_repair(record: Record) -> None:
    refuse(unknown_outcome_at_end(record, damaged=True, state="recovering"), "YD003")


@caught_by(Rule.CONNECTION)
def shed_with_no_fault(record: Record) -> None:
    write = unknown_outcome_at_end(record, damaged=False, state="serving")
    write.connected, write.outcome = write.began, "57P01"


@caught_by(Rule.ENTRY_TIME)
def entry_dated_by_a_wrong_clock(record: Record) -> None:
    write = transfer(record)
    write.began, write.ended = write.began - 1, write.began - 0.2


@caught_by(Rule.QUEUE)
def held_row_changed(record: Record) -> None:
    turn = add_at_end(record, find(record, "lock_tills", style="interactive"), after=SLACK + 4)
    turn.tag, turn.outcome = "last", "40001"


@caught_by(Rule.QUEUE)
def lost_lock_went_unnoticed(record: Record) -> None:
    turn = add_at_end(record, find(record, "lock_till", style="interactive"))
    write = find(record, "ring_up", style="interactive")
    turn.steps, turn.position = [Step("lock_till", write.steps[0].params[:1])], write.position - 1


def last_read(record: Record) -> ReadRow:
    return next(row for row in record.reads if row.trace.startswith("last."))


@caught_by(Rule.READ_LOG)
def read_not_recorded(record: Record) -> None:
    record.reads.remove(last_read(record))


@caught_by(Rule.READ_LOG)
def read_lost_with_the_power(record: Record) -> None:
    moment = max(mark.time for mark in record.marks) + 0.001
    row = last_read(record)
    record.marks.append(Mark(moment, POWER_LOSS, [row.projection]))
    # The default mode would be caught whatever the fault.
    next(o for o in record.operations if row.trace in o.steps[0].params).role = LOOKOUT
    record.reads.remove(row)


def lose_with_the_disk(record: Record, role: str) -> None:
    """A read is lost in a gap, after the run. No gap of the run's own can cover it there."""
    row = last_read(record)
    like = next(o for o in record.operations if row.trace in o.steps[0].params)
    read = add_at_end(record, like, after=SLACK + 20)
    read.role, read.steps = role, [Step("traced", [like.steps[0].params[0], "lost"])]
    record.marks.append(Mark(read.ended, "wipe", [row.projection]))
    record.reads.append(ReadRow(GAP, "", row.projection, 0, read.began, read.ended))


@caught_by(Rule.READ_LOG)
def strict_read_lost_with_the_disk(record: Record) -> None:
    lose_with_the_disk(record, INSPECTOR)


@caught_by(Rule.READ_LOG)
def default_read_lost_with_the_disk(record: Record) -> None:
    lose_with_the_disk(record, "admin")


@caught_by(Rule.READ_LOG)
def synced_read_lost_with_no_gap(record: Record) -> None:
    lose_with_the_disk(record, LOOKOUT)
    record.reads.pop()


@caught_by(Rule.READ_LOG)
def synced_read_lost_before_its_gap(record: Record) -> None:
    lose_with_the_disk(record, LOOKOUT)
    gap = record.reads[-1]
    gap.began, gap.ended = gap.ended + 1, gap.ended + 12


@caught_by(Rule.READ_LOG)
def synced_read_lost_after_its_gap(record: Record) -> None:
    lose_with_the_disk(record, LOOKOUT)
    gap = record.reads[-1]
    gap.began, gap.ended = gap.began - 12, gap.began - 1


@caught_by(Rule.READ_LOG)
def read_recorded_twice(record: Record) -> None:
    record.reads.append(last_read(record))


@caught_by(Rule.READ_LOG)
def read_recorded_at_another_position(record: Record) -> None:
    last_read(record).position -= 1


@caught_by(Rule.READ_LOG)
def readers_miss_an_answered_read(record: Record) -> None:
    query = add_at_end(record, find(record, "readers"))
    query.position = max(row.entry for row in record.reads if row.role == "admin") - 1


@caught_by(Rule.READ_LOG)
def gap_for_a_minority_of_witnesses(record: Record) -> None:
    cause = "records of reads may be missing: most of the log replicas lost their disks"
    record.reads.append(ReadRow(GAP, "", last_read(record).projection, 0, cause=cause))


@caught_by(Rule.HASH)
def failure_that_a_failing_disk_does_not_explain(record: Record) -> None:
    sample = next(sample for sample in record.samples if sample.hash)
    record.marks.append(Mark(sample.began, FAILING_DISK, [sample.name]))
    sample.state, sample.problem = "failed", "it disagrees with the log"


@caught_by(Rule.REFUSAL)
def failed_sync_on_a_sound_disk(record: Record) -> None:
    read = find(record, "balance")
    read.outcome, read.message = "57P03", IO_ERROR


@caught_by(Rule.READ_LOG)
def read_that_nobody_sent(record: Record) -> None:
    record.reads.append(replace(last_read(record), trace="never"))


def test_the_real_record_passes_and_exercises_the_rules(original: bytes) -> None:
    findings = check(pickle.loads(original), SLACK, SLACK)
    assert not findings.violations
    assert set(Rule) - set(+findings.judged) <= {
        Rule.REVOKED,
        Rule.BYSTANDER,
        Rule.QUEUE,
        Rule.CONNECTION,
    }


def test_the_real_record_has_writes_between_its_faults(original: bytes) -> None:
    history = History(pickle.loads(original), Findings())
    shown = {history.known.before(mark.time) for mark in history.marks if mark.kind == HEALED}
    assert len(shown) > 10


@pytest.mark.parametrize("state", ["failed", "serving"])
def test_a_failing_disk_cuts_off_a_write_only_if_its_projection_fails(
    original: bytes, state: str
) -> None:
    record = pickle.loads(original)
    write = unknown_outcome_at_end(record, damaged=False, state=state)
    sample = record.samples[-1]
    sample.problem = IO_ERROR
    record.marks.append(Mark(write.began - 1, FAILING_DISK, [sample.name]))
    assert (Rule.REFUSAL in check(record, SLACK, SLACK).violations) == (state == "serving")


def test_a_late_repair_may_cut_off_a_write(original: bytes) -> None:
    record = pickle.loads(original)
    unknown_outcome_at_end(record, damaged=True, state="recovering")
    assert not {Rule.AVAILABLE, Rule.REFUSAL} & set(check(record, SLACK, SLACK).violations)


def test_a_repair_may_report_no_durable_position(original: bytes) -> None:
    record = pickle.loads(original)
    report_at_end(record, DAMAGE, None, None, 10**9)
    assert Rule.MONOTONIC not in check(record, SLACK, SLACK).violations


def test_a_synced_read_may_be_lost_in_its_gap(original: bytes) -> None:
    record = pickle.loads(original)
    lose_with_the_disk(record, LOOKOUT)
    assert Rule.READ_LOG not in check(record, SLACK, SLACK).violations


@pytest.mark.parametrize("one_clock", [False, True])
def test_one_clock_leaves_an_entry_less_room(original: bytes, one_clock: bool) -> None:
    record = pickle.loads(original)
    history, findings = History(record, Findings()), Findings()
    for position, write in history.writes.items():
        write.began = write.ended = history.chain.times[position] / 1e6
    next(write for write in history.writes.values() if write.outcome == OK).ended -= 0.08
    entry_times(history, findings, one_clock)
    assert (Rule.ENTRY_TIME in findings.violations) == one_clock


@pytest.mark.parametrize(
    ("wrong_clocks", "error", "is_wrong"),
    [
        ([], 0.08, True),
        ([0.3] * 2, 0.08, False),
        ([0.3] * 2, 0.14, True),
        ([0.3] * 3, 0.25, False),
        ([0.3] * 5, 0.44, True),
        ([0.05] * 3, 0.25, True),
        ([-0.3] * 3, 0.25, True),
        ([0.3, 0.3, -0.3], 0.25, True),
    ],
)
def test_only_a_majority_of_wrong_clocks_moves_an_entry_far(
    original: bytes, wrong_clocks: list[float], error: float, is_wrong: bool
) -> None:
    record = pickle.loads(original)
    record.marks = [
        Mark(1, WRONG_CLOCK, [f"log{n + 1}"], clock_error=by) for n, by in enumerate(wrong_clocks)
    ]
    history, findings = History(record, Findings()), Findings()
    for position, write in history.writes.items():
        write.began = write.ended = history.chain.times[position] / 1e6
    next(write for write in history.writes.values() if write.outcome == OK).ended -= error
    entry_times(history, findings, one_clock=True)
    assert (Rule.ENTRY_TIME in findings.violations) == is_wrong


@pytest.mark.parametrize("reaches_log", [False, True])
def test_a_stalled_disk_excuses_a_late_record_only_without_the_log(
    original: bytes, reaches_log: bool
) -> None:
    record = pickle.loads(original)
    write = transfer(record)
    read = replace(find(record, mode="position"), role=LOOKOUT, address=write.address)
    read.outcome, read.message, read.wait_limit = "YD003", f"waited 5s for {RECORD}", 5
    read.began, read.ended = write.began - 0.1, write.began + 5
    write.ended = write.began + 0.1
    record.operations = [read, write] if reaches_log else [read]
    record.marks = [Mark(1, STALL, list({sample.name for sample in record.samples}))]
    for sample in record.samples:
        sample.state, sample.staleness_ms, sample.position = "serving", 0, read.at
        sample.began = sample.ended
    findings = Findings()
    stale_after(History(record, findings), findings, slack=1)
    assert (Rule.STALE_AFTER in findings.violations) == reaches_log


def test_a_slack_longer_than_every_wait_limit_leaves_a_rule_idle(original: bytes) -> None:
    assert Rule.BYSTANDER in check(pickle.loads(original), SLACK, SLACK).idle()


@pytest.mark.parametrize(
    ("role", "awaited", "wait_limit", "is_wrong"),
    [
        ("admin", "a fresh commit point", 1, True),
        (LOOKOUT, RECORD, 1, True),
        (LOOKOUT, RECORD, 0.5, True),
        (LOOKOUT, RECORD, 0.05, False),
        ("admin", RECORD, 1, False),
    ],
)
def test_only_a_strict_role_may_be_refused_a_position_that_is_fresh(
    original: bytes, role: str, awaited: str, wait_limit: float, is_wrong: bool
) -> None:
    record = pickle.loads(original)
    read = find(record, mode="position")
    read = replace(read, role=role, outcome="YD003", message=f"waited 1s for {awaited}")
    read.ended, read.wait_limit, record.operations = read.began + 0.1, wait_limit, [read]
    for sample in record.samples:
        sample.state, sample.staleness_ms, sample.position = "serving", 0, read.at
        sample.began = sample.ended
    findings = Findings()
    stale_after(History(record, findings), findings, slack=1)
    assert (Rule.STALE_AFTER in findings.violations) == is_wrong


def test_every_rule_has_a_doctored_record() -> None:
    assert {rule for rule, _ in DOCTORS} == set(Rule)


@pytest.mark.parametrize(("rule", "doctor"), DOCTORS, ids=[d.__name__ for _, d in DOCTORS])
def test_doctoring_is_caught(original: bytes, rule: Rule, doctor: Doctor) -> None:
    record = pickle.loads(original)
    doctor(record)
    assert any(rule in findings.violations for findings in stages(record, SLACK, SLACK))

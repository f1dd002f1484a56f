"""A rule that judged nothing has shown nothing. These are the rules that each part of a run owes."""

from case import Case

OWED = {
    "always": """accounted, once, saved, unwritten, serializable, real-time-order, write-result,
        id-misuse-refused, id-repeats-first-outcome, rolled-back-read-committed, lock-held,
        lock-waits, 40001-only-if-seen, entry-time, whole-milliseconds, times-never-fall, chain,
        answer, history, as-of-position, as-of-time, token, fresh, stale-after, in-final-log,
        same-bytes, time-repeats, own-writes, snapshot, position-in-block, select-1, now,
        now-is-recent, feed, horizon, horizon-has-cause, horizon-never-falls, hold-kept, revoked,
        revoked-in-open-transaction, known-error, YD001-is-true, YD002-is-true, 57014-is-true,
        final-tables, hash, durable-hash, applied-never-falls, durable-never-falls, never-failed,
        connection, identity, receipt, checkpoint, proof, consistency-proof, read-log-batched,
        read-log-synced, read-log-strict, read-log-usual, read-log-refusals, read-log-logins,
        timing: available, timing: wait-limit""",
    "backup": "backup-is-complete, backup-has-reads, restore-backup",
    "bulk": "bulk",
    "builds": "ddl-outcome, index-answer, constraint, timing: ddl-ends",
    "imports": "import, import-goes-on, import-refuses-copy, import-names-way-on",
    "clerks": """ledger-serial, ledger-effect, ledger-repeat, ledger-no-entry, ledger-uncommitted,
        ledger-as-of, ledger-history, ledger-since, ledger-diff, ledger-feed, 40001-is-true,
        reader-never-40001, table-lock-held, own-writes-with-token, driver-savepoints,
        YD004-is-true, next-id, closed-id, closed-for-good, reserved-id, once-over-all-ids""",
    "shops": """shop-once, shop-write, shop-no-entry, policy, policy-as-of, column-grant, report,
        in-parts-count, in-parts-once, in-parts-keeps-others""",
    "patients": """patient-once, patient-write, patient-constraint, patient-refusal, formula,
        two-positions""",
    "holds": """hold-or-period-saved, held-position-answers, period-has-cause, period-kept,
        55000-is-true""",
    "rig": "converges, cleanup-ran, node-ended, entry-time-exact, YD001-time-is-future",
    "bench": "load-lasts",
    "verify": "folders",
    "archive": "restore-archive",
    "leave-log": "restore-leave-log",
    "trim": "trimmed, snapshot-is-made, snapshot-is-complete",
    "read_window": "reads-left-stores",
    "caches": "caches-fetched",
    # The faults' tags, and one's name.
    "failover": "timing: failover",
    "spares": "timing: bystander, bystander-connection",
    "forgets": "timing: current-before-serving",
    "lead": "lead",
}


def check_coverage(c: Case) -> None:
    """Rules that judge only an error, such as `XX001-is-true`, are owed by no run."""
    tags = {tag.partition(":")[0] for f in c.faults for tag in (f.name, *f.tags)} & OWED.keys()
    owed = {rule.strip() for part in ("always", *c.parts, *tags) for rule in OWED[part].split(",")}
    owed |= {"timing: catch-up" for f in c.faults if "untimed" not in f.tags}
    for rule in sorted(owed):
        c.check("judged-something", c.checked[rule] > 0, rule, "nothing was judged by")

# `member remove` of a healthy projection lost records of reads

**Found by** the `access` tester, a model (access-3).

**How it showed.** With one open transaction, thousands of answered reads had no record. The command said that the folder could be deleted.

**Cause.** After five seconds the drain gave up, but left busy sessions open. They went on answering after the key was revoked.

**Fix.** A drain ends every session that outlasts it. Before the list changes, the command asks the projection to leave: from then on no
answer relies on its folder, it commits all its records, and it deletes its claim. Only then does the command say that the folder can go.
Otherwise it says to keep it, and the other projections commit a gap. The reply to the new list could not carry this, since the node may
exit before it is sent.

**Test.** `a_removal_loses_no_record_of_an_open_transaction_or_says_that_it_may_have` in `crates/cli/tests/cluster/read_log.rs`,
`crates/session/tests/session/gaps.rs`, and `tests/regressions/scripts/read_log/member_remove_loses_reads.py`.

**Cost.** A transaction that is still open after five seconds ends with `57P01`. A key is revoked even if records remain, since a
revocation must not depend on the node that it is against.

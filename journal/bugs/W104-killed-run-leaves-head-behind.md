# W104: A stalled backup that is killed can move `head` back

**Found by** the `imports2` tester, a model.

**How it showed.** It stalled at its rename of `head` while a later run finished, and was killed just after. If the last part is then lost, `verify` does not notice.

**Cause.** A run looks for later parts only after it has replaced `head`.

**Fix.** None has been tried yet. **It is open,** and [open.md](open.md) has a fix to try.

**Cost.** None.

**Tests.** `operations/killed_run_leaves_head_behind`, which is expected to fail.

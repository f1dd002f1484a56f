# H7: a canceled COPY got 40001

**Found by** the `limits1` tester, a model (finding 1).

**How it showed.** A cancel or timeout that came as a `COPY` was run again gave `40001`, "was altered during COPY". A retry loop then saved
what its user had canceled. It came with `f7c1a41`, and was never released.

**Cause.** The binder had begun to look for a cancel, and `Invited::loader` read any of its errors as a change of the table.

**Fix.** It passes on transient errors. Two places of the same kind were changed by reading alone: comparing a retry with an old entry, and
describing an `AS OF` statement.

**Test.** The regression `canceled_copy_gets_40001`, which depends on timing. There is no certain test, and none for those two places.

**Cost.** None known.

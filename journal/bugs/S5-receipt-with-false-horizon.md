# A receipt hides history behind a horizon that the log never had

**Found by** the `access` tester, a model (access-4).

**How it showed.** An emptied `history()` answer, signed again with its horizon at its position, passed a replay of the true log.

**Cause.** The replay trusted the field.

**Fix.** The replay goes on through the copy's committed entries until the horizon has that very value. A horizon that merely passed it
would let a forger choose any lower one. The command prints the horizon.

**Test.** `evidence/receipt_with_false_horizon`, and `crates/evidence/tests/evidence/receipts.rs`.

**Cost.** The copy must reach the entry that set the horizon. A signer can still name a true later horizon; the auditor now sees it.

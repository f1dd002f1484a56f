# History that 0.2.0 stored can have no receipt

**Found by** the `audit` tester, a model (audit-10).

**How it showed.** "reading the log here is not supported", both when signing and when replaying a true receipt.

**Cause.** For a column added by an older release, `history()` asks its host for an entry. A receipt's host had none.

**Fix.** It takes entries from the session when signing, and from the copy when replaying (`evidence/src/receipt/host.rs`).

**Test.** `evidence/older_history_has_no_receipt`, which is certain.

**Cost.** None.

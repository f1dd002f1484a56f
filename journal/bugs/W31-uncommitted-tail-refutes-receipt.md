# A stopped leader's uncommitted entry refutes true evidence

**Found by** the `recovery` tester, a model (recovery-4).

**How it showed.** `receipt verify --log` and `verify --checkpoint` called a true receipt and checkpoint false.

**Cause.** Both took every entry of the copy for history.

**Fix.** A mismatch above the copy's commit point still fails, but asks for a later copy. A match there passes, since the signed hash vouches
for it. The same holds for a projection's chain hash. The entry that ends an `AS OF TIME` is under no signed hash, so it must be committed.

**Test.** `evidence/uncommitted_tail_refutes_receipt`, and `crates/evidence/tests/evidence/receipts.rs`.

**Cost.** A receipt `AS OF TIME` needs a copy that has committed one entry past its position.

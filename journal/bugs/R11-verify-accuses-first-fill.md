# `verify` fails a projection that was killed in its first flush

**Found by** the `tools` tester, a model.

**How it showed.** "the store's file `manifest` is missing", of a sound folder.

**Cause.** A new store wrote tables before it had any manifest, which looks the same as losing one.

**Fix.** It writes an empty manifest before its first flush or import. `verify` also accepts a store that was erased for repair.
Accepting every folder without a manifest would have hidden a lost one.

**Test.** `evidence/verify_accuses_first_fill`. `crates/evidence/tests/evidence/rows.rs` verifies after every step of a first flush.

**Cost.** One more small write in a store's life.

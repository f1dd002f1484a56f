# W62: under an id that 0.3.0 stored, a write was acknowledged and never written

**Found by** the `commits` tester, a model, in the fix of W23.

**How it showed.** A try with `RELEASE` passed for a first try with `ROLLBACK TO`.

**Cause.** An old record does not say what was undone, and I accepted either for every step before a rollback.

**Fix.** An old record with a rollback keeps its commands about savepoints, and a repeat must send the same ones, as 0.3.0 required.

**Test.** `a_record_of_version_2_never_vouches_for_what_it_undid` in `crates/session/tests/session/repeats.rs`.

**Cost.** Such a record still refuses a driver's extra savepoint.

# W23: a repeat failed at a statement that its record lacked

**Found by** the `races`, `record` and `leads` testers, models.

**How it showed.** A first try handled `55P03`, a timeout or an error at Parse, and committed. Its repeat got `22023` there. A query `AS OF` got `YD002` once the horizon had passed it.

**Cause.** Those statements never became steps, so they were not recorded.

**Fix.** They are kept as asides (`transaction/recording.rs`), which no run performs again, and a repeat is given the same answers. Text that failed at Parse is known by
its shape, without values. A transaction with an id goes to a fresh snapshot once it has a savepoint or reads the past, so that a repeat has found its record by then.

**Test.** `a_repeat_gets_every_answer_of_its_first_try` in `crates/session/tests/session/repeats.rs`. Regressions: `repeat_after_passing_error`, `repeat_after_handled_error`, `repeat_fails_at_horizon`.

**Cost.** One more round trip for such a transaction, if it is sent in one piece. Results of the past are kept only if they were not streamed, and up to 1 MiB,
so that a large one cannot fail its commit. A repeat reads the others again, which an advanced horizon still refuses.

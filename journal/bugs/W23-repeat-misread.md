# W23: a repeat was shown other values, or failed, after a schema change or by the clock

**Found by** the `txn`, `record` and `statements` testers, models.

**How it showed.** asyncpg read the first try's bytes by today's description, or got `0A000` on every try. A repeated `COPY` got `42P01` after a rename. A `regclass` came back as a
number, and `EXECUTE p (now())` got `22023`.

**Cause.** Describing, inviting and printing all went by today's catalog, and an expression was hashed by its value.

**Fix.** A statement is described by the recorded step of its shape, which needs no schema. A repeat's `COPY` is invited without its table. A record keeps notices and the
names that its values were printed with. An argument of `EXECUTE` that reads the clock is hashed as its text. W5 has the arguments' types.

**Test.** `a_repeat_is_described_as_its_first_try_was` and `a_repeat_gets_every_answer_of_its_first_try` in `crates/session/tests/session/repeats.rs`. Regressions: `repeat_after_schema_change`, `repeat_small_differences`.

**Cost.** None.

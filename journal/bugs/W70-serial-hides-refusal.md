# W70: a failed request was saved, if its failing statement took a value from a serial

**Found by** the fixer of W70, a model, by reading. The random test then showed it at its seed 21.

**How it showed.** A try inserted an order `RETURNING id`, and failed in a savepoint at a line of that order. Once the cause had gone, its repeat drew another id, and saved both.

**Cause.** A refusal was matched by its statement's values, which differ in each try.

**Fix.** Once a try has been unable to get an earlier try's answer on today's state, a statement of the same shape, at the same place, gets the error. One that goes on from it is freed at its commit, as any other.

**Test.** `crates/session/tests/session/tries.rs`, whose statements now use the last serial, and the story `child` in `refusals.txt`.

**Cost.** The error may quote the first try's values.

**What is left.** A program that makes new values itself for each try sends other statements, which no refusal stops.

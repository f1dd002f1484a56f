# W207: an argument still changes the past through a cursor, or where a driver would round it

**Found by** the `lastfix` tester, a model.

**How it shows.** After a column is widened, the same asyncpg call at the same position gives other rows: through `DECLARE`, and for 1/3 as a `REAL` or 30.0 as an `INT`.

**Cause.** A plan of the past was made again for today's type, unless Bind had marked the argument and its text survived both types. `DECLARE` was never marked, and nor was `EXECUTE`, which had the same fault.

**Fix.** This was the third case, after W174 and W200. So a plan of the past is now never made for its arguments: it depends on its text and its declared types alone. The marks and the trial by text are gone.
Each value takes the plan's type, or gets `0A000` (`arguments/past.rs`).

- A string is its own text, which any type reads.
- A float is rounded, as a driver would have done. Any other value must convert exactly.
- A binary value converts only from a type that loses nothing of that day's. Otherwise its driver may have rounded it already.

Undescribed bytes that are `CHAR(3)` then and `TEXT` today counted as two values, and got `0A000`. Two strings no longer do.

The `labelfix2` tester, a model, found two gaps. An array of strings was refused, and now converts as a string does (`array_argument_of_past_refused`).
Undescribed bytes of bad `JSONB` were read as that day's text, version byte and all, and are now refused (`jsonb_argument_changes_past`).

**Not taken.** Rounding 1.5 to that day's integer: asyncpg cuts it to 1, and `EXECUTE` rounds it to 2.

**Cost.** A value that the old type cannot hold, such as 1.5 for an `INT`, is refused, as its text always was. It used to be compared. Where types differ, a value is converted three times.

**Tests.** `statements/argument_still_changes_past`, and `statements/arguments_of_past_keep_meaning`, which also forbids needless refusals.

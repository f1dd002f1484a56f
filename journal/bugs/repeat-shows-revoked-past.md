# A repeat showed rows of the past after `REVOKE` had returned

**Found by** the simulator's SQL sessions. 0.4.0 has it too.

**How it showed.** A request read rows `AS OF`, its role lost `SELECT`, and the request then ended. Every repeat was given those rows again.

**Cause.** A repeat's answer was withheld only for what the role had lost since the request's entry, by the names of that time. That holds only for a statement that was checked again at the commit.
The first fix covered rows `AS OF`. Listing every answer that is not so checked gave four more leaks:

| Stored answer | What the entry does not say |
|---|---|
| The error of a query `AS OF`, such as a cast that quotes a value | The privilege had gone before the commit |
| The same | Its table had another name by then |
| `INSERT ... AS OF ... RETURNING` | The same |
| A feed, in a request that failed at its snapshot | The privilege was granted after that snapshot |

**Fix** (`session/src/witness/repeats.rs`). Such an answer is judged from its own position, which an error now stores too. What it names is checked against today's grants.
Where its text does not say what it read, the role must have lost nothing that it held at any position from there to the entry. Past 32 catalogs, it is judged as if they had expired.
An error with no position (one that 0.4.0 stored, or of the classes `54` and `XX`) keeps its code, and loses its text if the role may ever have lost a privilege.

**Rejected.** Running the query again needs no position, but a repeat would then fail once the horizon had passed it.

**Tests.** `a_repeat_gets_no_past_rows_that_were_revoked_before_its_commit` in `crates/session/tests/session/cut_short.rs`, and the scripts `repeat_shows_revoked_past` and `repeat_quotes_revoked_value`.

# A repeat showed rows of the past after `REVOKE` had returned

**Found by** the simulator's SQL sessions. 0.4.0 has it too.

**How it showed.** A request read rows `AS OF`, its role lost `SELECT`, and the request then ended. Every repeat was given those rows again.

**Cause.** A repeat's rows were withheld only for what the role had lost since the request's entry. Other queries run again at a commit that follows a change of grants, but one of the past does not.

**Fix.** For such a query, any change of the catalog since the position that it read counts (`session/src/witness/repeats.rs`). What it names is checked against today's grants.
Where its text does not say what it read, as with the feed, it is judged as if its catalog had expired.

**Test.** `a_repeat_gets_no_past_rows_that_were_revoked_before_its_commit` in `crates/session/tests/session/cut_short.rs`, and the script `repeat_shows_revoked_past`.

**Cost.** The repeat of a feed `AS OF` can get `40003` though its role has lost nothing.

**What is left.** The stored error of such a query has no position, so it is still judged from the entry. It may quote a row that the first try was shown.

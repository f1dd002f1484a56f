# A read left `readers()` when its comment was withheld

**Found by** the `reads` tester, a model (reads-1). The fix of S11 caused it, and no release had it.

**How it showed.** `SELECT /* password '' */ drug, E'\' --' FROM rx WHERE ...` was answered, and recorded with `E'' --'`. The table was
then in a comment, so the read was neither `certain` nor `possible`.

**Cause.** Comments were dropped by printing the other tokens. The tokenizer unescapes `E''` and `U&''` even when told not to, and does
not escape them again. A text that it could not read became empty, and was judged as a read of nothing.

**Fix.** The text is tokenized as the parser does it, and what is kept is copied from the original by span. A text that cannot be
tokenized is `possible` for every record.

**Test.** `a_read_that_loses_a_comment_keeps_every_other_byte` in `crates/evidence/src/read_log/passwords.rs`.

**Cost.** None.

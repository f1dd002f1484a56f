# A receipt `AS OF TIME 'now'` is answered as of 1970

**Found by** the `access` tester, a model (access-11).

**How it showed.** A count of 0 was signed where the query gave 1, and the replay agreed.

**Cause.** The clause was resolved with a default context, whose clock is zero.

**Fix.** The clause is resolved under two clocks, and refused with `0A000` if they give different points. That needs no list of words.
Answering at the present would give a receipt that no replay could check. Such old receipts now fail their replay.

**Test.** `evidence/receipt_as_of_1970`, and `crates/evidence/tests/evidence/receipts.rs`.

**Cost.** None.

# W32: a read that was asked again gave other rows, if its reader had another time zone

**Found by** the `console` tester, a model.

**How it showed.** A reader in Asia/Kolkata found a row by its day. The console's "Ask the same again" found none.

**Cause.** The record had no zone.

**Fix.** It has, as `S19-settled-read-differs.md` says. The console asks again in that zone, with the recorded types.

**Test.** "a read is asked again in its reader's zone, with its types" in `tests/console/console.test.js`, and the regression `replay_in_other_zone`, which now names the hidden column.

**Cost.** Such a page has no receipt, since a receipt is worked out in UTC and without types.

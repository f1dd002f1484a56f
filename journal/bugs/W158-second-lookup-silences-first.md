# W158: two lookups of expired versions hid each other

**Found by** the `views7` tester, a model.

**How it showed.** A join of two views, each of which looked up an expired version, lost a row in place of `YD002`.

**Cause.** Each lookup's probe kept the other as a required member, and so lost the row through it. Tables had this hole before, and the fix of W28 opened views to it.

**Fix.** The fix of [W157](W157-expired-lookups-still-silent.md), which has the same cause.

**Cost.** None known.

**Tests.** `history/second_lookup_silences_first`.

# W220: a long result that was cut short could hide a commit

**Found by** the `accessfix2` tester, a model. The fix of S58 caused it, and no release had it.

**How it showed.** `DECLARE; INSERT; FETCH ALL` committed, and got `42501` or `YD003`. A repeat of a committed request ended its connection with `42501`.

**Cause.** I had given the commit's fate to the results that the commit released. A `FETCH` is released earlier, and a repeat has no commit of its own.

**Fix.** The error goes by the fate of the whole request, and by the request's record.

**Tests.** `access/cut_fetch_hides_commit` and `access/cut_repeat_hides_commit`.

# R111: a large report failed on a row that its join leaves out

**Found by** the `planfix3` tester, a model.

**How it showed.** A report cast numeric results, and left out over a million of text. It got `22P02`. No release had this.

**Cause.** The cast went beneath a view's fence, where its doubtful rows used up the limit on tries.

**Fix.** That of [S77](S77-deferred-error-quotes-hidden-row.md).

**Cost.** The same.

**Test.** `queries/large_join_raises_unneeded_error`.

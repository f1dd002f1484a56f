# S8: a `FULL JOIN` made an error quote a row that a view hides

**Found by** the `past3` tester, a model.

**How it showed.** A reader joined a view that samples, and a failed cast quoted a hidden value.

**Cause.** [Keeping only what draws](R29-full-join-keeps-whole-side.md) moved that part out from behind the fence.

**Fix.** The part that is moved gets a fence of its own.

**Tests.** The script `full_join_unfences_view`.

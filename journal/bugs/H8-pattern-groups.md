# H8: a pattern with many groups took gigabytes at once

**Found by** the `stress` tester, a model (stress-7).

**How it showed.** `regexp_match` with 6,000 groups, in 24 KB, passed 3.5 GiB.

**Cause.** A search keeps every group's place for every state, and allocates that in one step.

**Fix.** A pattern whose compiled size times its groups passes 256 MiB is refused with `54000`.

**Tests.** The last case of `crates/session/tests/memory/greedy.sql`, and the script `request_passes_memory_limit`.

**Cost.** Such a pattern is refused in a stored check too, when a row is tested. It still binds.

**Replaced.** That cost broke stored checks and views, so the refusal is gone: see [H8-stored-pattern-refused](H8-stored-pattern-refused.md).

# `verify --log` says nothing of a log that was cut short

**Found by** the `access` tester, a model (access-15).

**How it showed.** "matches the other copy" and "ok", though the other copy had 20 more committed entries.

**Cause.** Copies were compared as far as both went, and the rest was not mentioned.

**Fix.** A `not checked` line gives the positions that only the other copy has. It is no failure, since a sound copy may lag. A checkpoint
that reaches further still fails it.

**Test.** `evidence/verify_accepts_cut_log`, which is certain.

**Cost.** None.

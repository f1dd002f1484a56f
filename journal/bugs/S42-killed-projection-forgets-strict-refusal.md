# S42: in the default mode, a refusal during an outage of the log was lost by a kill

**Found by** the `audit7` tester, a model.

**How it showed.** A statement with a syntax error got `YD003`. A kill seconds later left neither a record nor a gap.

**Cause.** A `strict` record waits only for its commit. When that wait failed, nothing wrote it to the disk.

**Fix.** It is then written, and waited for, as a transient error's record is.

**Cost.** None known.

**Tests.** `read_log/killed_projection_forgets_strict_refusal`.

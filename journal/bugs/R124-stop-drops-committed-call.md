# R124: a stopping projection closes a waiting commit's connection with no error

**Found by** the `core4` tester, a model. 0.5.0 has it too. It is open.

**How it shows.** A `REVOKE` has committed, and waits for a paused projection. Five seconds after SIGTERM its socket closes, where P7 promises success or `40003`.

**Cause.** A stop ends its last sessions by a cancel, and the waits after a commit ignore cancels. The process exits half a second later.

**Why it is left.** No fix was tried. The manual has clients treat a lost connection just as `40003`, so none is misled.

**Test.** `transactions/stop_drops_committed_call_unanswered`, expected to fail.

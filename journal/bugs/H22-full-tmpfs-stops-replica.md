# H22: a log replica exited at every start while its marker's tmpfs was full

**Found by** the `ledger` tester, a model.

**How it showed.** It said `cannot write marker: No space left on device`, though it can run without one.

**Cause.** The start tested the folder but wrote nothing, and a failed write of the marker is fatal.

**Fix.** If there is no marker, the start writes one byte, which takes its page. A failure then falls back as other troubles with the folder do. An existing marker has its page, so none is left behind to go stale.

**Tests.** The script `full_tmpfs_stops_replica`.

**Cost.** None known.

# W192: on a server that ignores `If-Match`, a stalled run could move `head` back

**Found by** reasoning about [W104](W104-killed-run-leaves-head-behind.md), and listed as K7. The loss of the last parts would then go unnoticed.

**Cause.** `backup` and `archive set` tested `If-None-Match`, and took `If-Match` on trust.

**Fix.** Both offer `head` its own bytes under a tag that it cannot have, and refuse a server that takes them. A missing key would be a safer probe, but a server may test the tag only of a key that exists.

**Cost.** Two more requests for each run. Such a server can no longer be backed up to, though its backups still restore.

**Test.** `test_a_server_that_ignores_if_match_is_refused` in `tests/s3`.

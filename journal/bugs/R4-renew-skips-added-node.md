# R4: `renew` exited with 0 and had skipped a node

**Found by** the `leads` tester, a model.

**How it showed.** From a copy of the operator's folder that was older than a `member add`, it left the new node's certificate alone.

**Cause.** It went by its own list of members.

**Fix.** It begins as `member` does: it takes the lock, and refuses if a node has a newer list.

**Cost.** None.

**Tests.** The script `renew_skips_added_node`.

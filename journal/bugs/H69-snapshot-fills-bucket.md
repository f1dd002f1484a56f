# H69: a snapshot that did not fit in a bucket held the log up

**Found by** the `operator4` tester, a model. The fix of [H43](H43-hung-or-full-archive.md) covered only folders.

**How it showed.** Each try kept the bucket full for 30 to 45 s, and the archive fell up to 39 s behind.

**Cause.** A 507 was retried for 45 s, and a quota's refusal passed for a passing fault. So the publisher kept its pieces.

**Fix.** A 507, or a refusal whose code ends in `QuotaExceeded`, ends the write at once as a full disk does. The publisher then deletes its pieces.

**Cost.** A backup no longer rides out a brief 507. A server that words its quota otherwise still costs 30 s at each try.

**Test.** The timed `archives/snapshot_fills_bucket`, whose lag stayed under 1 s with 507 and with 403 (one run each).

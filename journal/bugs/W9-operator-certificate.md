# W9: backups stopped, unwarned, when the operator's certificate expired

**Found by** the `operator` tester, a model.

**How it showed.** After `renew --days 3650`, `backup` failed on day 731, and `status` had no advice.

**Cause.** The operator always got 730 days, and only nodes report an expiry.

**Fix.** It gets the nodes' days. `renew` says to copy it to where `backup` runs, and `backup` warns 30 days ahead, which also covers a copy that was forgotten.

**Cost.** None.

**Tests.** `a_mistyped_bucket_is_refused_and_an_expiring_certificate_is_named` in `crates/cli/tests/cluster/backups.rs`, and the script `certificate_expires_unwarned`.

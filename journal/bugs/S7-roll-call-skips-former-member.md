# `REVOKE` does not wait for a removed or replaced projection

**Found by** the `access` and `audit` testers, models (access-12, audit-14).

**How it showed.** `REVOKE` returned at once, and the cut-off old process showed the rows two seconds later.

**Cause.** The roll call waited only for today's names, and a successor answered for its name.

**Fix.** When a projection's key is revoked, no roll call ends early for eleven seconds. The old process cannot be asked, so there is nothing
to track by key. The extra second is for a leader that hears of the list later. A restart begins the same hold if any projection was ever retired.

**Test.** `access/removed_projection_serves_revoked`, `access/replaced_projection_serves_revoked`, and a test in `roll_call.rs`, which
replaces one that required the early return.

**Cost.** A revocation in those seconds waits for up to ten, even if the old process left in good order.

# R3: `status --wait` passed when the certificates had expired

## Found by

The `leads` tester, a model (leads-15).

## How it showed

No client could connect. Every node was `serving`, and `status` said "expires within 30 days".

## Cause

A node's state ignored its certificate, and one line of advice covered both cases.

## Fix

A serving node whose certificate has expired by its own clock is in the new state `unavailable`, with 503 at `/health`. The advice says so first.

## Tests

`an_expired_certificate_is_not_said_to_expire_soon` in `crates/node` covers the advice. Only `operations/expired_cluster_passes_status` covers the state, since that needs a moved clock.

## Cost

`status --json` and `/health` have one more state.

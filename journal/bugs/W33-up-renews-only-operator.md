# W33: `up` did not renew a node's certificate

**Found by** the `user` tester, a model.

**How it showed.** After `renew --days 5`, `up` left the nodes' certificates to expire.

**Cause.** It looked only at the operator's.

**Fix.** It looks at each.

**Cost.** None.

**Tests.** `up_renews_the_certificates_if_any_is_due` in `crates/cli/tests/cluster/output.rs`.

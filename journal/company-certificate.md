# The company's certificate, and copies with new keys

A model's review tried 0.6.0 as a compliance officer would. A projection refused a certificate from another authority, and a copy for tests got the real cluster's signing key and passwords.

## The certificate

A projection's one port tells members from clients by their first bytes. So the company's certificate is shown only to SQL and HTTPS, and nothing between nodes changed.

| Question | Options | Choice |
|---|---|---|
| When are the files read again? | On `SIGHUP` alone, as PostgreSQL does, or with the node's other files, every 2 s | Both. A renewal by a tool that sends no signal would otherwise expire unnoticed |
| Bad files at a start | Show the node's own certificate, or stop | Stop. Every client that checks would refuse the node, which would look healthy |
| An expired one at a start | Stop, or show it | Show it, as PostgreSQL does. A restart must not turn a late renewal into the loss of a projection |
| How does `admin.url` trust it? | Trust the top of the chain, or have the operator add the root | The operator adds it. libpq needs the root itself, which a chain usually leaves out, and the operator's machine need not have these files |

Nodes read only the first certificate of `ca.crt`, so a root at its end gives no way into the cluster.
The design asked for a crate of its own. This part needs only what `cluster` has already, so that crate waits for tokens and client certificates.

## New keys

A new `cluster.key` alone would make every old password useless, since their verifiers would no longer open. But the roles would still seem to have passwords, so the genesis clears them.
It takes the roles from the store that the restore has just made, and writes only the keys of changed passwords, so the catalog stays as it was.

Two things in the old log would have followed the copy:

- The archives' settings tell a restored cluster's `backup` to demand the newest old key. The genesis deletes them.
- A restore checks `cluster.key` against entry 1, which the copy's key does not open. Finding the latest genesis would mean reading the whole backup first.
  So a cluster whose `cluster.toml` lists former checkpoint keys is checked at the end, against the restored roles. That also catches a position from before the new keys. It costs a late refusal, for such clusters only.

A request's fingerprint is keyed by `cluster.key`. So the copy cannot recognise a repeat of an older request, and refuses it with the position of the commit.

**Tests.** `access/company_certificate` and `recovery/new_keys_share_no_secret`.

A tester, a model, found that a chain joined by `cat` could lose its intermediate without a word, and replace a good certificate. The PEM reader skips a block that does not start its line, and only a leading byte order mark was removed.
Each block now gets its own line. A certificate that is only for clients is refused too. The test is `access/certificate_joined_by_cat`.

# What a tester tried on monitors, revocation lists, memory, short parts and the console's sign-on

The tester is a model that wrote none of the code. It ran real processes on a crowded machine, with a debug build that has `7092b98e`.

## What failed

1. **`pg_monitor` sees a misquoted surname that is also a keyword.** `SELECT 'O'Day` shows `SELECT ?Day`, though the manual hides a statement in which a name touches a constant (P284). The constant must end an item of a select list.
2. **Every role sees the keys of advisory locks** in `pg_locks`, as in PostgreSQL. So `pg_advisory_lock(7391)` shows a patient's number that `pg_stat_activity` hides. The manual's list of what to keep patients' data out of does not name them.
3. **A revocation list in DER form is skipped without a word,** if it is appended to a PEM file whose older list is still current. The revoked certificate logs in, and `status` says that nothing is wrong. The manual does ask for PEM.
4. If two authorities have one name and different keys, as after a change of key, only the one with the latest list lets anyone in. The other's clients are told that no authority issued their certificate. No revoked one got in.
5. When a list cannot be used, `status` says that "an earlier certificate is shown". It does not say that the earlier lists still count.

## What held

**Monitors.** 117 statements went by both the simple and the extended protocol. They had misquoted constants, and names in places that a binder might skip, such as unused `WITH` queries, windows and `EXISTS`.
They also had cursors, `PREPARE`, `COPY`, `CALL` and `SET`. Beside the first find, only aliases and one wrong unit of `extract` showed. An alias can be the rest of a misquoted text, as in `'the Joneses' dog`. The process's log had no marker.

**Revocation lists.** A revoked certificate was refused beside a newer list, a list from the future and lists of other scopes, and when its own list had expired. So was one whose intermediate authority only an older list revoked.
A delta list, or one that was cut short, left the old lists in force, and `status` reported it.

**Memory.** With `query_memory_mib = 64`, four clients kept taking the memory while others ran 13 kinds of statement, and one wrote a computed count under request ids. Each id was repeated afterwards.

| Build | Wrong answers to queries | Writes refused at first | Wrong rows stored |
|---|---|---|---|
| Before the fix, a release build | 5 of 1,050 | 1,163 | **23 of 2,921** |
| With the fix | 0 of 1,076 | 1,108 | 0 of 2,814 |

So [W250](bugs/W250-lack-of-memory-taken-for-an-answer.md) could store wrong values too. Every refused write succeeded when it was repeated, so no refusal was stored.
Release 0.6.0 gave no wrong answer, and stored no wrong row in 7,621 such writes. Its rule for dates applied only to a plain column. No build dropped the view in these runs, so they do not test that part of the fix.

**Short parts.** A trimmed log had 80 short parts in two folder archives. A fork of the same cluster gave 75 parts with the same names and valid signatures.

- Parts were flipped, cut, removed or swapped. They were also replaced by one of the fork's, by a run of those from the start, or by all from some point on.
- With both archives harmed, `verify`, `restore --replay` and a query of old entries with a proof all refused. The exception was one flipped bit, after which the restore passed and the query was right, while `verify` of the archive reported it.
- With one harmed, `verify` of the log passed in each case. The four cases that were queried gave the original bytes.
- A lost part was mended from the other archive, also when that one's earlier parts were the fork's. It was not mended from a fork's part, and `archive status` reported the damage.

**The console's sign-on,** against `oidc-provider`, by its HTTP requests and without a browser.

- It refused a used code, another tab's secret, another return address, a wrong or missing nonce, and a person outside the role.
- It refused the administrator, and roles that use a password or a certificate, have expired, may not log in or do not exist, though the token named them. A token role's old password was refused too.
- A login ended for good at logout, `NOLOGIN`, a change of method and back, and when its role was dropped and made again. Another projection did not take it.
- Reads, refusals and a receipt's reads on the second projection were recorded under the person. The log had no code, secret or token. With the provider down, a login went on and a new sign-on was refused.

## Not tried

Archives in S3, parts of another cluster, a token that expires during a console login, and the protocol's function call.

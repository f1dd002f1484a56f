# What a role could learn without being allowed to

The privilege table was tested in full, and it held. These got round it. The first three were found by asking, as a
role with one grant, for everything that a plan, an error or an earlier position might carry. The last two were
caveats in the manual.

## Rows behind a view

The manual says to restrict rows with a view. Of 17 queries on each of 5 views, 7 quoted a hidden row in an error:
`SELECT * FROM v, generate_series(1, patient::int)` ran the cast before the view's own join. I had expected a plain
`WHERE` to leak, as it can in PostgreSQL, but the planner already held back conditions that can fail. It did not hold
back join keys or lateral arguments. `EXPLAIN ANALYZE` counted hidden rows too.

| Option | Verdict |
|---|---|
| Take values out of the messages | Whether `1 / (ascii(patient) - 83)` fails still gives a bit a query |
| Plan a view apart, as under `OFFSET 0` | Every lookup through a view becomes a scan |
| A barrier only when asked for, as PostgreSQL has | The default would leak |
| A barrier only for roles that lack the table | Plans are cached for all roles. It would double them |
| **A fence round each join of a view that leaves rows out, which only conditions that never fail may pass** | Chosen. Keys, ranges and `LIKE` prefixes still reach the table. Joins are no longer reordered across it |

The planner's own `can_fail` was too lenient for this. It ignores `n = 1 / 0`, which fails only if some row reaches
it, and `LIKE 'SEC\'`, which fails only on a row that starts so. The test therefore does not look for the secret in
messages. It adds a hidden row, and requires that no answer or error change. Time still depends on hidden rows.

## A view's earlier query

Create a view of every row, narrow it, grant it, and the reader gets every row `AS OF` the earlier position. The manual
even said so. I tried a rule under which a grant covers the queries that the view had while it was held. That keeps a
widened view's past open, but narrowing a view would then hide nothing, and everywhere else today's privileges decide.
So an earlier query needs the reader's own privileges. The price is that adding a column with `CREATE OR REPLACE`
closes the view's past to those who hold only the view.

## A default that runs a query

Subqueries were refused in defaults, but `daybook.receipt` takes its query as text. A table's owner could write
`DEFAULT daybook.receipt('SELECT * FROM secrets', ...)`, and the administrator's next insert stored the answer there.

## Confirming a guess by a hash

Any role gets checkpoints and proofs, and `/health` shows the chain hash to anyone. An entry's unknown parts could be
just a microsecond, a sequence number and one of a few drugs.

| Option | Verdict |
|---|---|
| A privilege for hashes | Receipts and checkpoints are meant to be handed to outsiders |
| Random bytes as a write to a special key | No new version, but 19 bytes, and every reader of writes must skip it |
| **12 random bytes after the version byte** | Chosen. About 5% of a 260-byte entry, and 9% of a sealed one, since they do not compress |

The leader draws them from ChaCha12 under a key made at its start, so the simulator stays deterministic. They are not
derived from the replica's 64-bit seed, which one disclosed entry would let someone search for. Old entries cannot be
salted, because their hashes are signed.

## A certificate for every site

A browser that imported `ca.crt` trusted the cluster's authority for any name. Constraining `ca.crt` itself would have
broken `member add` for a new host, or made every client fetch it again. A second certificate with the same name and
key, constrained to today's projections, verifies the same leaves. Two traps: a kind of name that is not mentioned is
not constrained, so IP addresses are excluded outright if there are none; and a host called `app` would permit all of
`.app`. It was checked with webpki, OpenSSL and curl, not with a browser.

## Fine points of privileges

The manual gives the rules. These are their corners, as built for 0.5.0.

A verifier is sealed with ChaCha20-Poly1305, and bound to the role's name.
To find the borrowed views that the horizon has passed, the upgrade reads the log up to the last expired change of a superuser's view.
`REVOKE` and its like wait even if they changed nothing. They wait after the answering projection starts only in a cluster that has ever had one removed or replaced.

Unlike in PostgreSQL, a cursor is checked again at each `FETCH` or Execute, and a result at each batch of rows but a first that comes within a second. It fails with `42501`
if its query would now be refused, and with `YD003` if the projection has lost the log. So does a portal with rows of `RETURNING`. One that reads the log,
the feed or the read log, makes receipts, or holds a repeat's stored rows fails once the role loses `SELECT` on anything. If a view is replaced while it is read through
its own grant, the query fails with `55000`, unless the view only gained columns, from the same tables, and has no `LIMIT` or `DISTINCT ON`. `DROP ROLE` and `NOLOGIN` end the role's sessions and console logins, and giving `LOGIN` back revives none.

A grant on a view stands for the view's query of today. At positions where it had another query, or the same text for other columns, which may
have shown more, the reader also needs `SELECT` on what that query named. So does the reader of a view
that was replaced and then dropped. To widen a view and keep its past open, create a second view instead.

A view's past is read with its owner's privileges of today. So a view that a non-superuser has replaced
cannot be given to a role with other privileges. A dropped view keeps reading as its last owner, even once it is revoked from that role.
Where the view or what it read has been dropped, the reader's own `SELECT` on that source is enough too, so a superuser can always read the past.

# S61: `import` through a pooler left a dump's role on the pool

**Found by** the `lastfix` tester, a model.

**How it showed.** The pool's next client of the same login acted as the role that the dump took. Looking for the same mistake, I found that it also got the dump's opening `search_path`, and so read other tables.

**Cause.** `import` made the role and the opening settings for its session. A pooler could also have run a part on a connection without them.

**Fix.** It keeps nothing in a session. Each transaction makes the settings locally, and a dump's queries run in transactions too. A part's position is read in the message of its `COMMIT`.
A `RESET` at the end would not have done: others get the connection in between, and the command may be killed.

**Cost.** Three more round trips for each of a dump's queries.

**Tests.** `files/pooled_import_leaves_role` and `pooled_import_keeps_its_settings`.

**What it broke.** A local `default_transaction_read_only` does nothing, as the `opsfix2` tester, a model, found. It now goes into `BEGIN`: `files/dump_cannot_end_read_only`.

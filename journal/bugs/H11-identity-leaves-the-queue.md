# H11: an identity or a random UUID kept a transaction out of the busy-row queue

**Found by** the `races` tester, a model.

**How it showed.** 4,000 clients updated one row and inserted another. With an identity key, thousands got `YD003`. With the key given, none did.

**Cause.** An insert that draws a value may have to wait, so it took a thread, and a transaction that had taken one never ran in a group.

**Fix.** A run in a group has its identity values from the first run, and the UUID is a hash, so both count as brief there. If it needs a value that it has not drawn, the run is dropped and made again on a thread.

**Test.** `transactions_that_draw_an_identity_and_a_uuid_form_groups` in `crates/session/tests/session/groups.rs`, and the regression `identity_leaves_the_queue`.

**Cost.** None. The first run still takes a thread.

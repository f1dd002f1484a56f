# W69: a record of 0.3.0 vouched for a write that it had undone

**Found by** the `third` tester, a model.

**How it showed.** The first try returned to savepoint `a`. After the upgrade, a try that returned to `b` was acknowledged, and its row did not exist.

**Cause.** Those records have each command about a savepoint, but not its name.

**Fix.** The order of the commands usually leaves one choice of kept writes, as it does where each savepoint is released. `session/src/request/earlier.rs` works out whether it
leaves more. If so, the repeat's commit gets `22023`, with a message that the first try is saved.

**Test.** That file's test compares it with trying every name, for all orders of nine commands. The regression is `old_id_ignores_savepoint_name`.

**Cost.** A true repeat of such a request, across the upgrade, may be refused too. Nothing in the record tells the two apart, and [the entry does not always](W69-old-true-retry-refused.md).

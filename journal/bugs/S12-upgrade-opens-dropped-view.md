# A grant on a view that 0.1.0 narrowed and dropped opened its wider query

**Found by** the `tools` tester, a model.

**How it showed.** A clerk who was granted only the narrowed view read another branch's row `AS OF` the view's first day.

**Cause.** A dropped view is judged by `Access::was_replaced`, which 0.1.0 never wrote.

**Fix.** The entry that commits version 4 copies the flag from the view's last definition. If that has expired, so has the view's whole past.

**Test.** `a_grant_on_a_narrowed_*` in `crates/cli/tests/cluster/first_release.rs`.

**Cost.** None.

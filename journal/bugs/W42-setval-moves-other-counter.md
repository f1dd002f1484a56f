# After the upgrade from 0.2.0, `setval` moved another table's counter

**Found by** the `operator` tester, a model (operator-7).

**How it showed.** `rx_line.id` repeated a value after a `setval` for `rx.line_id`.

**Cause.** An old column's sequence has no stored name. One is made from its table's and its own, with no test for a clash.

**Fix.** The entry that commits version 4, and each later schema change, store a numbered name for each such sequence whose name is taken.
New objects cannot take a made-up name either.

**Test.** `each_sequence_has_a_name_of_its_own` in `crates/cli/tests/cluster/first_release.rs`.

**Cost.** The younger of two such sequences changes its name.

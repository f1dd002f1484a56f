# W58: a dump with `ON CONFLICT DO NOTHING` was always "already loaded"

**Found by** the `imports` tester, a model.

**How it showed.** It said so after its table was dropped, or emptied and refilled in one transaction.

**Cause.** Such a part may have inserted nothing, so the lack of its rows was excused, and the table's later parts went unchecked.

**Fix.** The part is run and rolled back. It counts as loaded only if it would add no row, and then the next part is checked too. Its stored
tags would show only that the keys were there at the time.

**Cost.** A rerun rehearses each part that inserted nothing.

**Tests.** `a_dump_that_passes_over_conflicts_counts_as_loaded_only_while_its_keys_are_there` in `crates/cli/tests/cluster/imports.rs`.

# R106: `verify` calls a sound replica damaged

**Found by** the `operator2` tester, a model.

**How it shows.** The replica took a floor while it had an open segment of 0.3.0, and stopped before it had deleted that.

**Cause,** by reading. `Survey::of` rejects an unmarked segment as foreign before it drops those below the floor.

**Fix.** It drops them first.

**Test.** `upgrades/old_replica_below_floor_called_damaged`.

# W245: `readers()` dropped a feed's reader when the horizon moved

**Found by** a tester, a model, in the fix that stopped listing feeds of other tables. No release has it.

**How it showed.** A client read the feed of `incoming`. That table became `rx`, a new `incoming` was made, and a copy replaced `rx`. Once the horizon passed all that, the client was no longer a reader of `rx`.

**Cause.** For a read from before the retained definitions, any retained relation of the feed's name was taken to be the one that it had read, even one that was made later.

**Fix.** Such a read rules out no table. Asking whether the other relation is old enough would still fail for one that was renamed since, or that is in another schema.

**Cost.** A feed of another table is listed as `possible` if it was read before the asked table's earliest retained definition, and the horizon has passed that definition.

**Test.** `read_log/feed_of_reused_name_is_omitted`.

# W245: `readers()` dropped a feed's reader when the horizon moved

**Found by** a tester, a model, in the fix that stopped listing feeds of other tables. No release has it.

**How it showed.** A client read the feed of `incoming`. That table became `rx`, a new `incoming` was made, and a copy replaced `rx`. Once the horizon passed all that, the client was no longer a reader of `rx`.

**Cause.** For a read from before the retained definitions, any retained relation of the feed's name was taken to be the one that it had read, even one that was made later.

**Fix.** Such a read rules out no table. Asking whether the other relation is old enough would still fail for one that was renamed since, or that is in another schema.

**Cost.** Once the horizon has passed the asked table's earliest retained definition, a feed of another table is listed as `possible` if it began before that definition. That covers every feed from position 0.
I first took the position in that test for the read's own, and expected it to be rare. Two new tests then failed, which required that such a feed stays unlisted. They now expect it, and still require that a later feed does.
Its record cannot rule the table out: a feed follows a name, and an expired table may have had that name before it was renamed and replaced by this one.

**Test.** `read_log/feed_of_reused_name_is_omitted`.

# S84: the limit on tries counted hidden rows

**Found by** the `clients3` tester, a model. W188's fix caused it, and no release had it.

**How it showed.** A reader spent nearly all of a statement's tries for failed keys. It then failed just if a row that a policy hid had a guessed value.

**Cause.** A scan's tries included hidden rows.

**Fix.** No try counts once the statement has planned a fence, or a table under a policy. Counting only visible rows would have left the estimates, and a view's own conditions.

**Cost.** Such a statement, with a column of failed keys, may run until its time limit.

**Test.** `access/spent_tries_count_hidden_rows`.

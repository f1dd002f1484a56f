# A change of type made rows and their history unreadable

**Found by** the `stress` tester and the `sql` tester, both models (stress-2, sql-4).

**How it showed.** After `DATE` became `TIMESTAMP`, a row with the year 302027 gave `22008` to every read, update and delete, and
`history()` failed even if the year had been corrected. An array whose text passed 64 MiB did the same after a change to `TEXT`.

**Cause.** Those casts were taken to be total, and are applied on each read.

**Fix.** The `ALTER` tests the live rows as a new check would, and then every retained version, also in spaces that `TRUNCATE` left.
For changes already made, `cell::convert` is total: an array's text has no limit, and such a date reads as `infinity`, which sorts
rightly and keeps `NOT NULL` true. An error for that one cell would have failed `history()` of the whole table. The date itself is
still there `AS OF` an earlier position. A deleted row whose converted image is over the row limit is logged with its stored bytes.

A version that is both written and replaced while the `ALTER` runs may escape both tests, and then reads as `infinity` too.

**Tests.** `a_type_does_not_change_*` in `crates/write/tests/races/validate.rs`, and `a_value_that_a_change_of_type_*` in
`crates/cli/tests/cluster/mended.rs`.

**Cost.** These two changes of type read the table's whole retained history on one thread, within the statement's time limit. They
read nothing before. A corrected typo blocks the change until it has expired; a new column is the way round.

# H8: a role with CREATE could use up the cluster's ids

**Found by** reading: it was among the known issues, with no script.

**How it showed.** It was not run. After 16 million tables, indexes or large `TRUNCATE`s, nobody could ever make another table.

**Cause.** Ids are never used twice, and nothing bounded one role's.

**Fix.** Once half are used, the catalog counts what each role takes, and refuses one that is no superuser after 1,048,576. Until then nothing new is stored.

**Test.** `one_role_cannot_take_the_last_spaces` in `crates/write/tests/races/retention.rs`.

**Cost.** One ordinary role gets about 9.4 million ids, not 16.7. After that an administrator must give its work to another role.

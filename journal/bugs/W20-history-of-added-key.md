# W20: `history()` and `diff()` went by stored row under an added key

**Found by** the `past` tester, a model.

**How it showed.** With a primary key from `ALTER TABLE`, as a dump gives it, a delete's `_until` stayed NULL after the key
came back. `diff()` blamed a renumbering on whoever corrected the row later. It paired an unrelated delete and insert as
one update, if the key's column came after them.

**Cause.** Such a table keeps its rows under hidden keys. `history()` gave each stored row's versions. `diff()` paired the
stored rows' net changes by key afterwards, NULL keys too, and kept each stored row's last stamp.

**Fix.** `query/src/exec/by_key` replaces `regroup.rs`. For each key in order it finds the rows that ever held it, from the
history of the key's index, and joins their versions into what a declared key would have stored. A condition on another
index, a span or a diff first finds rows, and then their keys. Where no index covers the past, the rows are read instead.

- Leaving history in stored order would have kept its speed. But a key can move to an older row, so one record's versions would not
  have come in order of time. Sorting would have held the whole history in memory.
- No diff is refused for want of a pairing. Refusing alike on every plan would take a scan of the whole diff for each lookup.
  Rows that cannot be paired show as a delete and an insert, which agrees with `AS OF`. sql.md has the rule.
- At the horizon the earlier holder has expired, so `_op` comes from the index's entry. An inserted entry beside an updated row
  means a change of key, or that this entry built the index. Only then, and only if the definitions of that time have
  expired, the log is asked. A mark written at the build was rejected, since keys that 0.3.0 added would lack it.

**Tests.** `session/tests/session/past/twins.rs` makes the same random writes under both kinds of key, and compares every
answer and its order. `stories/added_keys.txt` has the time before the key. The scripts are `diff_with_added_key` and
`until_of_added_key`.

**Cost.** Each stored row is looked up by itself. On 300,000 rows, in a debug build on a busy machine (medians of five), all
history took 126 ms against 11 under a declared key, a diff of every row 448 ms against 11, and one key 1.3 ms against 0.7.
A diff holds the keys of its changed rows in memory, as does a history that no index covers.

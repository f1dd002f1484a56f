# W248: one flipped bit let `excuse` lose an acknowledged write

**Found by** a tester, a model, before any release had the command.

**How it showed.** With log3 down, 20 writes were acknowledged by log1 and log2. All were killed, one bit was flipped in log2's last frame, and log2 and log3 rebooted.
`excuse log1` succeeded, and 19 rows remained. log1 then returned and discarded the only good copy without a word. The same steps lost the record of a `strict` read from a witness's ring.

**Cause.** A replica takes a bad last frame for a torn write, and drops it. That is safe for consensus, since a rebooted replica does not count.
An excuse makes it count, and the replica did not tell the command what it had dropped. The simulator missed it because its operator knows which disks are damaged, and a real one does not.

**Fix.** A replica that drops a bad end of its log or ring notes that in a file, until it has caught up. The command counts such a disk among the doubtful ones, and refuses.
`--accept-torn` is the way on after a true torn write, and the log records it. The quorum rule is unchanged. [The journal](../excuse.md#a-bad-last-write) has the options.

**Left.** A last write that is wiped whole leaves no trace, like an old disk. A returning replica still discards entries without a word, so the manual now says to copy its folder first.

**Tests.** `recovery/excuse_after_flipped_last_write`, and the tests that flip each byte of a frame's header in `crates/log/tests/log/excuses.rs` and `crates/witness/tests/rings.rs`.

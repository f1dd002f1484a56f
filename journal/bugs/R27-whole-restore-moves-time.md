# R27: After a whole restore, `AS OF TIME` named the restore's own entry

**Found by** the `operator3` tester, a model.

**How it showed.** `AS OF` a time at or after the backup's last entry gave that entry's position and hash before the restore, and the next position's after it. The rows were the same. The first fix of W16 caused it.

**Cause.** No one machine's clock may date an entry, and the backup has no later entry to ask. So the genesis repeats the last entry's time, and was the last position of that time.

**Fix.** `AS OF TIME` steps back over a genesis that repeats its predecessor's time, as the verifier already did. It knows one by the key that each restore writes.

**Cost.** One more lookup for each `AS OF TIME`.

**Tests.** `operations/whole_restore_moves_time`.

# S86: replicas on each other's disks drop their witnesses' records

**Found by** the `core3` tester, a model. 0.5.0 has it too.

**How it shows.** After a power cut and a projection's lost disk, each replica starts on the next one's folder. 48 of the last 50 reads have no record. A gap shows.

**Cause.** A ring's checksums are seeded with its replica's id, so another's is taken for empty.

**Fix.** A start also reads each file under the ids of the cluster's other replicas, and keeps the records that it finds. A stream has one writer, so any copy of it is good. Only a replica's own frames decide its life.

**Not taken.** The gap stays, though nothing is missing. To drop it, a ring would have to keep its name on another replica. But an operator may seed one replica with a copy of another's folder, and that old copy would then vouch for a ring that is lost.
Taking the newer file, whoever wrote it, fails on a folder where 0.5.0 has counted from 0 again.

**Cost.** A start checks the first frame of each file 15 more times.

**Tests.** `read_log/swapped_disks_lose_records`, and `another_replica_keeps_the_records_on_this_disk_and_vouches_for_none`.

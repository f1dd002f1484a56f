# S86: replicas on each other's disks drop their witnesses' records

**Found by** the `core3` tester, a model. 0.5.0 has it too. **It is open,** and no fix has been tried.

**How it shows.** After a power cut and a projection's lost disk, each replica starts on the next one's folder. 48 of the last 50 reads have no record. A gap shows.

**Cause.** A ring's checksums are seeded with its replica's id, so another's is taken for empty.

**Test.** `read_log/swapped_disks_lose_records`, which is expected to fail.

# S91: during the upgrade, two pooled clients can get each other's person

**Found by** the `queryfix4` tester, a model. 0.5.0 has it too. It [ended](../mixed-clusters-start-at-0.6.0.md) with 0.7.0, which serves no client before cluster version 7.

**Cause.** Until then a stamp has [no hash](H65-old-projection-refuses-pooled-stamp.md). Two clients with the same kinds of label have the same stamp, so the pooler announces no change of hands.

**What was tried.** A hash that 0.5.0 would take. It passes over only spaces and case, and PgBouncer keeps 127 bytes. A hash in those would be short enough to collide, so it was not built.

**Test.** `upgrades/pooled_person_swapped_in_upgrade`, beside 0.6.0.

# W9: `backup` exited with 0 on top of a damaged part

**Found by** the `reports` tester, a model.

**How it showed.** With one bit flipped in an older part, backups went on succeeding, and `restore` refused them all.

**Cause.** A run read only the last part, and compared the others' total size.

**Fix.** Each run tests the checksums of 100 older parts or 32 MiB, from a random one on, and says how much it did not read. A random start needs no
state in the backup. A small backup is tested whole.

**What is left.** In a larger one, damage shows only after some runs, or to `verify`. No run can vouch for bytes that it has not read, and reading
every part each minute is not possible at any real size.

**Cost.** Up to 100 more reads in each run, of 32 MiB and one part.

**Tests.** `the_next_backup_names_an_older_part_with_a_flipped_bit` in `crates/backup/tests/backup/damage.rs`, and the script `backup_false_success`.

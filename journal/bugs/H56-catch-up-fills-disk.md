# H56: a catch-up filled a disk of the manual's size for good

**Found by** the `core3` tester, a model.

**How it showed.** A replica that kept 500 MiB on a disk of 840 missed 450 MiB. After its start it had 486 MiB sealed, 345 open and none free, and stayed so.

**Cause.** A catch-up could run eight open segments ahead of the sealing, and any number while commits waited for it. That took the room which sealing needs. Trimming counted only sealed files, so it freed nothing.

**Fix.** With three open segments, a catch-up neither fetches nor writes until one is sealed. If sealing has no room, `status` says that the disk is full. Open segments beyond the newest two count toward `--keep-mib`, so a disk that is already stuck trims its way out.

**Cost.** A catch-up goes no faster than the sealing, even while commits wait for it. That was not measured.

**Tests.** `recovery/catch_up_fills_disk_for_good`. In `crates/log/tests/log/floors.rs`: `a_catch_up_does_not_outrun_the_sealing` and `segments_that_are_overdue_for_sealing_count_as_kept`.

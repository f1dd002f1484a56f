# W206: two stuck uploaders kept the healthy projections away

**Found by** the `cachefix` tester, a model. The fix of W196 caused it.

**How it showed.** Syncs in the archive hung for two of four projections. The site was lost 25 s later, and the restore lacked all 25 s.

**Cause.** A blocked uploader still says that it is at work. The others' wait grew fourfold with each: 7, 28 and 112 s.

**Fix.** It is now 7, 14 and 21 s. W196's two scripts still pass.

**Still open.** By those times, a site that is lost just before a third steps in loses over 10 s. 0.5.0 stepped in sooner, which caused W196: from outside, a hung sync looks like a slow one.

**Tests.** `an_uploader_waits_longer_for_each_other_that_is_at_work`, and the timed `archives/stuck_uploaders_hold_off_healthy`, which looks only after 25 s.

# W196: on slow storage, the projections kept each other from archiving

**Found by** the `operator` tester, a model. No fault was needed.

| Seconds of writes lost with the site, in one run of 70 s | 0.5.0 | Fixed, debug build |
|---|---|---|
| Eight projections, on a link five times as fast as the writes | 28 | Under 1 |
| Twelve, in a folder whose syncs take 4 s and then 1 s | 66 | 2 |

**Cause.** A head that stood still for 2 s was taken for a dead uploader. So during any slow part the others stepped in one by one, and shared its link. In a folder each also displaced the others' drafts of `head`, and tried again sooner than one sync.

**Fix.** Before it steps in, a projection asks the others' `/health` who is uploading. With none it waits 2 s as before. With one it waits 7 s, or twice what the last part took, and four times as long for each more (W206 shortened that). It says that it is uploading before its first part.
Writers that displace each other pause in proportion to what a try takes.

**What was weighed.** A heartbeat in the archive would be as slow as the storage. A lease in the log would add entries to an idle cluster.

**Cost.** An uploader that runs, but whose own path to the archive is silent, is replaced after 7 s or more, and not 2. Nothing new is archived while a part is being joined, so the first figure ranges up to that time.

**Tests.** `an_uploader_waits_longer_for_each_other_that_is_at_work`, and the timed `archives/slow_link_stampedes_archive` and `slow_folder_livelocks_head`.

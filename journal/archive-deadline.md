# When a projection takes over an archive

Two needs pull apart. A sick uploader must not hold off a healthy one ([W206](bugs/W206-stuck-uploaders-hold-off-healthy.md)), and projections on one slow link must not all upload at once ([W196](bugs/W196-slow-archive-stampede.md)).
The archive's lag cannot tell the cases apart, since it is large in both. The waiting projection's own speed can.

So each that is not uploading sets the archive a goal: the entries that it could add now, or one more part. If that is unmet after 3 s, it rehearses.
It reads and compresses the entries, and writes trial files of 32 KiB to 2 MiB, stopping once their size shows in their time. The archive then has three times the estimate, and at least 2 s.
It adds one transfer for each projection that is before it in line. After that it steps in, and asks nobody. The turns remain only to choose one successor before then.

| Also weighed | Why not |
|---|---|
| All step in at a fixed lag | That is W196 |
| Learning one's speed from a lost race | The first race on a slow link costs as many parts as there are projections |
| No turns at all | When the uploader on a slow link dies, all the others would step in together, and late |
| Parts sized to take a second | A challenger's small part always beats a large one, though its path is slower |

**What failed.** At first, one that had stepped in gave up if `head` moved before its first part. An uploader that crept on each second so kept the turn.

**Cost.** While a step takes over 3 s, each waiting projection reads up to 32 MiB of the log and writes up to 2.7 MiB, every 10 to 60 s. Under Object Lock those writes stay.
When a deadline passes on fast storage, all the healthy projections write the same part once.

**Limit.** Projections that rehearse together on one slow link each see a share of it, so their deadline is long. Until then, one whose parts alone hang keeps the turn, unless its storage times out.

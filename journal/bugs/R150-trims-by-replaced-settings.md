# R150: a lagging replica can trim by settings that have been replaced

**Found by** [the simulator's fresh seeds](../fresh-seeds-0.7.0.md), in seed 135579167915043. **It is open.** No entry was lost.

**How it showed.** The operator moved from the archives 0 and 1 to 1 and 2, after reading both back. Archive 2 then lost the part with entries 489 to 554.
A refilled replica had searched its log for settings only up to 619, of about 990. So it read those entries back from 0 and 1, and trimmed them.
Of the listed archives, only one held them. The other replicas went by the new settings, and had not trimmed them.

**Cause.** A replica trims by the newest settings that it has found, however far its search lags. The operator's read-back covers the older entries only as they were at that moment.

**What would help.** A replica could trim only while its search has reached its commit point. One that is cut off would still go by old settings, so a whole fix needs a commit point that is fresh. Neither was tried, and the simulator's check is unchanged.

# W214: `status` vouched for an archive that had lost a part, while another hung

**Found by** the `operator2` tester, a model. 0.5.0 has it.

**How it showed.** For 94 s the archive was said to reach the newest position, and no restore could read it.

**Cause.** The loss was reported only once its mending had failed. That first waited for the hung archive, and then for the log.

**Fix.** It is reported as damage when it is found, and cleared once it is mended. The mending takes as long as before.

**Test.** `archives/lost_part_unreported_beside_hung`.

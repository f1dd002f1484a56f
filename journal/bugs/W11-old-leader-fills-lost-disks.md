# W11: a deposed leader filled a majority of lost disks

## Found by

The `segments` tester, a model.

## How it showed

A leader was paused, and the other two elected another and acknowledged a write. Both were then installed again. The old leader resumed, filled them, and used the write's position again.

## Cause

Only elections counted blank disks. A leader that had never heard of a later term needed none, and every replica is a quorum.

## Fix

An acknowledgement says whether its disk is blank. The leader ignores it until a majority of other disks has answered a round sent since. Without that it hears no quorum and resigns, and the election reports the loss.

## Tests

`founding::a_deposed_leader_does_not_fill_a_majority_of_lost_disks`, and `recovery/old_leader_fills_bundles`. The rule only drops messages, which the model already allows.

## Cost

A refill may begin one heartbeat later.

## Other ways, and what is left

A leader that had already found a replica far behind tells it to fetch without waiting for an answer. A blank disk in that replica's place would then be filled. That case has not been tried.

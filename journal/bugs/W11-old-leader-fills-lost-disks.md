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

`founding::a_deposed_leader_does_not_fill_a_majority_of_lost_disks`, and `recovery/old_leader_fills_bundles`. The model had left out a survivor that leads. It now has it, and finds the mistake `FillAnyBlank`.

## Cost

A refill may begin one heartbeat later.

## Other ways, and what is left

A leader that had already found a replica far behind tells it to fetch without waiting for an answer. So that word now names the incarnation that it is for, and a blank disk ignores another's.

The model still leaves out a surviving candidate that holds votes from the lost disks. It may win with them, and then meets this rule.

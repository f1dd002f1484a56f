# R7: CI's fault run could not fail some of its rules

## Found by

The `known` tester, a model.

## How it showed

`bystander` judged none of 54,000 operations, and `available` only the last six reads.

## Cause

They judge only requests whose wait limit, at most 5 s, exceeds the slack, which was 30 s. No calm was long enough for `available`, or for the timed half of `queue`.

## Fix

The slack is 4 s, the run ends with 8 calm seconds, and it fails if a rule judged nothing. `catch-up` keeps its slack until R1 is fixed.

With any slack under 9 s, `stale-after` failed every run. It blamed a `strict` role's refusal, for want of a commit of its record, on staleness. The manual promises that refusal, and `strict` has become the default. The rule now leaves just those to `available` and `bystander`. At 30 s it could blame no refusal at all.

## Tests

`test_a_slack_longer_than_every_wait_limit_leaves_a_rule_idle` and `test_only_a_strict_role_may_be_refused_a_position_that_is_fresh`.

## Cost

Eight seconds.

## Other ways, and what is left

Of 14 runs at 4 s, with a load average of 100 to 320 on 32 cores, 13 passed. In the other a paused projection died of SIGHUP just as the shell that had started the run exited, and no rule was violated. At one second, three of those 13 records break `wait-limit`, so CI does not get the long run's slack. Those waits have not been traced.

**Review.** The `status2` tester, a model, found the changes needed and as strict, and one way to fail by chance. With the host's syncs paused for 1.5 s,
`stale-after` blamed a `synced` role's read whose limit was 1 s. As it proposed, a wait for a record is now excused if the limit is less than the slack. The `votes2` tester, a model, called that weaker above one second of slack, so the limit must also have passed.
The same pause can fail `queue`, through a real bug (`stall_loses_lock`), if it falls in the three seconds that this rule judges.

## One second

Thirteen fresh records then passed at one second, at load averages of 70 to 130, so CI now has that slack. With none, four of them missed `catch-up`'s bound, by up to 0.3 s, at a load of 133. It has four seconds in place of 30.
Two more excuses are gone. Adding a constraint is timed, and on one machine an entry's time may be off by 25 ms in place of 150; the most in ten records was 3.4 ms.
The load's largest write is still 5 MB. Larger ones have scripts of their own.

**Review.** The `core5` tester, a model, read these changes and found each stricter. It thinks that the slack and the 25 ms could fail by chance under load.

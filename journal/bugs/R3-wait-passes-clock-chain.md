# R3: `status --wait` passed though two clocks agreed only through the third

**Found by** the `disks2` tester, a model.

**How it showed.** One follower was 150 ms fast and the other 150 ms slow. `--wait` passed, and with the leader stopped, writes got YD003.

**Cause.** A clock's agreement with the very replica that would be away was counted.

**Fix.** If no clock is out of every majority, the leader names those that would be with one other replica away. Only `status` and `member replace` use that list.

The tester also found the scripts' `settle_with_wrong_clock` looser than the wait that it replaced. It now needs the leader's list of sound replicas, and its links to them.

**Tests.** `clocks_that_agree_only_through_a_third_are_outliers` in `crates/log`, and `operations/wait_passes_clock_chain`.

**Cost.** In that state `member replace` of a follower is refused too, until a clock is set, though it would be safe.

**What is left.** By reading: with five replicas or more, one far clock hides such a chain among the rest.

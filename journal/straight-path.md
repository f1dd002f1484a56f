# A straight path for prepared requests

**Problem.** Serving clients was the largest cost of a saturated cluster: 68 of 147 µs for each transaction. [Making the one path cheaper](cheap-path.md) had saved 9% of its instructions and no measurable time.
A trial of a second path had saved 30% of serving, but it skipped memory accounting, request ids and the checks for poolers. [The session's guide](../crates/session/README.md) describes what was built.

## What becomes of a proposal that does not commit

The run is freed before its verdict comes, so the general path must start again from the client's messages.

| Option | Why, or why not |
|---|---|
| Keep the run, and carry on with it | Freeing it while it is in the cache is much of the point |
| Run again on the newest snapshot, as the trial did | The refusal is forgotten. A loser on a busy row would lose once more before it queued, a round trip later |
| **Run again on the same snapshot, and hand it the refusal** | Chosen. It costs one more run, and from there conflicts, lost leaders and wait limits go as they always did |

A refusal can be handed to any run, since nothing is sent. So safety does not depend on the two runs being equal. A doubt cannot be handed over in that way: a cancel during the second run would say that nothing was written.
So after a doubt no statement runs, and every error becomes `40003`.

The shadow uses the same handover, with a stand-in for the leader. It is therefore the whole general path, from the bytes on, and no model of it.

# The simulator: what it checked, what it did not, and what it took to catch each bug

The first simulator (724a5a5) was written together with the projection. This is the record of reading
both as an outsider, asking of each check: what wrong system would pass it?

## Checks that were too weak

| It was | What would have passed | It is now |
|---|---|---|
| Durability was each replica's own highest synced *position*, ever | A majority that had synced some other entry at that position; a replica that never calls `sync` | Counted for each entry's hash. A sample of claims is checked by opening a copy of the disk that has only synced sectors and names. |
| A fork showed only once two replicas committed different entries | Weaker old-disk rules, unless several more faults lined up afterwards | Also: one leader to a term; a new leader holds all that is committed; a confirmed replica has every committed entry that it once had; only an entry of the leader's own term commits |
| One full disk, failed sync or flipped bit excused every later death of that node | A replica stopping with "forked", or dying of a full disk | A death needs that very I/O error in its message, or a start on a full disk |
| A damaged projection's durable position could fall anywhere | Installing an older copy | Only to the origin |
| Rows were compared in full only at the end | A bad recovery that a later rebuild covered up | Also at every start |
| The catch-up bound began at the first commit, up to 10 s after healing, and the target stood still | A 9 s election; a projection that never gains on the load | It also runs from the healing, and the target moves: everything committed 100 ms ago |
| Any wait-limit refusal, conflict or "unknown" was accepted | Refusing at once; hanging past the limit; `40003` on every failover | Each must have waited its whole limit, and at most four ticks more. `40003` otherwise needs a rebuild. |
| A refusal was judged by the position named in the error | Refusing the wrong position | By the one asked for |
| Entry times only had to rise | A leader 400 days ahead | Two clocks must have been that far ahead |
| What replicas send to projections was not looked at | | Every feed, answer and commit point is compared with the committed log |

Not exercised before: `history()` and range scans in transactions, `confirm`, `begin_fresh`, tokens on
transactions, `ask_log`, split scans, entries larger than a message, a replica taking several inputs in
one step (as a node always does), failed reads, membership changes, and time spent applying.

The tighter checks found no wrong answer. They found six ways to miss the catch-up bound or throw away a
rebuild, all in the projection; reading found two more ([bugs.md](bugs.md)).

## Changes to what the simulator may do or must see

Each of these makes something easier for the system, so each needs a second reader.

1. **A displaced replacement counts as an old disk** (proposed with the log's fixes, reviewed here). If the
   old process is named after its replacement, it acknowledges entries that the replacement lacks, which is
   what an old disk is. The proposal marked *any* replica whose incarnation was retired. That would have
   excused a bug that retires a live replica with no double, so it applies to replacements only.
2. **Healing does not rely on a replica whose old process may still be heard.** Seed 1879 broke two replicas
   for good, and then a dead process's delayed acknowledgement displaced a third. That is three faulty of
   five, where the rule says that the cluster waits. The budget for safety is unchanged.
3. **The new bound from the healing** starts when the last straggling message or slow write is through
   (seed 567: a dead leader's appends kept arriving for a second), and gets 3 s more if a displaced replica
   has to rejoin (seeds 59 and 1718). I considered shortening those 3 s, and did not: they are what keeps a
   process that should be dead from displacing its replacement. The older bound, from the first commit, has
   neither allowance. Both cases are in docs/guarantees.md.
4. **A replacement that rebooted, and whose old process was then named, is an old disk too.** Seed 90048287 (at
   018cc8c), of three replicas, elected a leader without committed entry 66. The replaced machine had come back,
   been named, and committed that entry with one follower. The faults then destroyed that machine and emptied that
   follower's disk: both copies, two of three. Item 1 missed it because the replacement had rebooted, so it had no
   named incarnation to retire. The check is unchanged, and the budget is again a minority. For operators it
   means that a replaced machine must stay off, which `member replace` enforces by revoking its key.
5. **Five scenarios set `repair_trial=600s`**: `slow-rebuild`, `donor-dies`, `donor-cleans-up`, `third-failure` and
   `full-disk`. Each tells of a long copy, in a log so short that a damaged projection would now replay it instead. The
   setting keeps the copy going, and their commands, limits and output are unchanged. Random seeds use the default.
   That setting has since gone: the scenarios run at the defaults, and make the *world* slow to replay (`old-entries`).
6. **`donor-cleans-up` keeps replay slow until the copy ends**, where it did so for half of it. It had relied on a projection
   staying with a copy that had become the slower way, which missed the catch-up bound.
7. **Tried and taken back: 400 fixed seeds in place of 300**, after the count of rare paths never reached passed its limit once.
   The reviewer called that a loosening, and it was. The count is 6 against a limit of 8, and moves with any change of timing.

## Widening the faults

Faults at random times almost never land in the millisecond after a vote. Three additions aim there:
**clogs** keep messages and release them after the world has changed; **ambushes** wait for a replica to
vote, win, sync or commit; **storms** make elections ten times as quick and hit the log every 10 to 60 ms.
Restarts are also sometimes immediate, so that a new process meets the old one's mail. I added these
together with the new checks, and did not measure which of them each catch needs.

Two planted bugs were still missed by 1,500 seeds:

- `horizon-checked-before-pin` was planted only in the store, and the projection's own check hid it. It is
  now the real mistake: the projection reads the horizon before it waits.
- `commit-old-term`, figure 8 of the Raft paper, needs four leaders in a row, each lost at the right moment.
  I expected that sending one entry at a time would do it: 3,000 seeds, no fork. Letting an ambush strike before
  the step's messages leave: no fork in about 2,000 more. Both stay, but **this bug is caught by checking the
  rule itself, not by a fork**. So the faults are known not to reach that depth often.

## Seeds to catch each planted bug

`scripts/planted-bugs 900000`, at de0badc: 41 of 41. Each catching seed passes without the bug.
The five marked * are the weaker rules from the design's small model. The counts move with any change of timing:
`no-incarnation-in-votes` has taken from 3 to 201 seeds, and `endless-freshness` from 400 to 1,649.
The fetch's six bugs cost only time, and its own tests catch them.

| Bug | Seeds | Caught by |
|---|---|---|
| `ack-before-sync` | 1 | Committed with too few synced |
| `ack-overtaken-proposal` | 2 | Acknowledged, but not committed |
| `catch-up-then-vote` * | 29 | A confirmed replica has forgotten |
| `commit-old-term` | 2 | The rule itself |
| `dropped-delete` | 4 | A wrong result |
| `endless-freshness` | 1,649 | An answer below the horizon |
| `feed-before-commit` | 1 | A feed past the commit point |
| `file-removed-under-reader` | 2 | Damage on a healthy disk |
| `follower-runs-lost` | 12 | A wrong result |
| `fresh-read-does-not-wait` | 3 | A stale result |
| `grant-not-awaited` | 16 | `40001` with no fault |
| `granted-row-shown` | 4 | A wrong result |
| `guess-of-refused-write` | 4 | A wrong result |
| `guess-unchecked` | 6 | Not serializable |
| `heir-needs-no-vote` | 156 | An entry in the future |
| `held-row-written` | 16 | `40001` with no fault |
| `horizon-checked-before-pin` | 8 | An answer below the horizon |
| `index-keys-unchecked` | 2 | A wrong result |
| `lapsed-lock-commits` | 436 | Two holders of one lock |
| `last-pass-skipped` | 16 | A wrong result |
| `late-clock-believed` | 106 | An entry in the past |
| `leader-trusts-its-clock` | 8 | An entry in the future |
| `manifest-before-files` | 9 | A recovered store is damaged |
| `marker-only-before-replies` * | 118 | A confirmed replica has forgotten |
| `no-incarnation-in-votes` * | 99 | Two leaders in a term |
| `no-last-incarnation-check` * | 295 | A fork |
| `no-trial-of-new-leader` | 192 | Elections under overload |
| `one-tree-is-enough` | 4 | A false root signed |
| `plain-raft` * | 1 | A confirmed replica has forgotten |
| `queue-served-backward` | 16 | A client starved |
| `retry-after-snapshot` | 8 | Committed twice |
| `retry-on-timeout` | 3 | Committed, then refused |
| `serve-before-catch-up` | 3 | The visible position fell |
| `skipped-read-check` | 1 | Not serializable |
| `stale-no-op` | 3 | A stale result |
| `stale-read-index` | 55 | `40003` without cause |
| `stale-result-shown` | 2 | A stale result |
| `stand-on-one-complaint` | 113 | The bound on waits beside one fault |
| `token-ignored` | 1 | A refusal without cause |
| `too-old-unchecked` | 4 | Not serializable |
| `unconfirmed-vote-counted` | 16 | The cluster did not start |
| `word-before-commit` | 1 | Acknowledged, but not committed |

Three of these first catches are side effects. An heir that needs no vote has heard no other clock, so the check of entry times fires
before any two leaders meet. An hour earlier, `stale-read-index` was caught by a stale result and `unconfirmed-vote-counted` by a fork.

## Crossing 2^32

No run can write four billion entries. One way is to start each disk with a gap in place of its history. But a missing
segment is damage, and an emptied node could not refill, so most faults would have to be left out. Instead a build feature moves
`Position::ORIGIN` to 2^32 - 128, and every fault stays. The product needed four changes, where it had written 0 for the origin.
It found no bug. The Merkle tree counts leaves from position 1, so that build has none, and trees past 2^32 are not simulated.

## Smaller decisions

- **The lists of probes come from the source**, in `build.rs`. A list kept by hand would miss the newest
  path, which is the one least likely to be reached.
- **Scripts print nothing that depends on the seed**: no positions, no leader's name. So a scenario can run
  under many seeds, and its expected output is read as the story's claim.
- **Applying takes simulated time.** With none, 400,000 entries behind costs nothing and the bound is empty.
  My first version charged for entries when they arrived, including those that a copying projection drops,
  and reported a miss that was the simulator's own.
- **The third failure needed data that does not compress.** 50,000 equal rows fit in one chunk, so the "slow"
  rebuild was over before the burst began. The script now asserts how far behind the projection fell.
- **A seventh of a seed's time went on making zstd contexts.** Each runs `cpuid`, which a virtual machine traps. The
  log now keeps one for each thread, which also spares every read of a sealed block.

## The campaigns of 0.3.0 and 0.4.0

At 561f94b, 0.3.0's last change to the code, 100,000 fresh seeds from 50000000 all passed: 233 simulated hours and 16 million faults. They reached every
rare path but `tree-tile-mended`. From seed 51000000 all 50 planted bugs were caught, the slowest after 1,170 seeds, as were the six in the fetch's own tests.
Each scenario also ran on 16 fresh seeds. Only `polls` failed, since the simulated reader itself rested past the script's 150 ms.
A hundred seeds also passed with the origin just below 2^32.

At 0.4.0's last change to the simulated code, 20,000 fresh seeds from 7100000000 all passed: 46 simulated hours. Its planted bugs were not run again.
A few seeds failed on earlier builds, and [the list of open bugs](bugs/open.md) has those that were never traced.

# R61: a replica that had been paused refused every pre-vote for a second

**Found by** a campaign of 12,000 fresh seeds. Seed 5100009903 fails the same way on `41c00ba`.

**How it showed.** "proj1 was not current 1.002s after healing". No leader had been elected.

**Cause.** A replica woke from a pause of 1.8 s, and at once voted in an election that split. Having voted, it refuses pre-votes for one exchange. It fixed the length of that then, while its round trips still included the pause. No replica was confirmed, so no pre-vote could win without it.

**Fix.** It keeps the time of its vote, and compares that with the newest measure of an exchange. In the seed, a leader now appends 0.29 s after healing.

**Cost.** None is known.

**Test.** `availability/seed_resumed_voter_blocks_election`. Any change may move the seed, and there is no scenario for it.

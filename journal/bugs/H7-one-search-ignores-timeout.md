# H7: one search for a regular expression could not be stopped

**Found by** the model that fixed the rest of H7, by reading.

**How it showed.** `repeat('a', 30000000) ~ '(?:a{255}){255}[bc]'` ran on through its timeout, even with a check between matches.

**Cause.** Linear time is the pattern's states times the text's bytes, and the library takes no flag.

**Fix.** Past 2^29 such steps, `pattern_steps.rs` follows the library's own automaton, and checks the interrupt as it goes. A limit
like that of `LIKE` would have refused long documents that most patterns search quickly.

**Test.** `one_long_call_is_stopped_by_each_limit` and `a_search_that_can_be_stopped_gives_the_same_answers` in
`crates/session/tests/session/budgets.rs`. `every_goal_finds_what_the_library_does` compares the two on 4,000 random patterns.

**Cost.** Such a search loses the library's shortcuts. A smaller one may still overrun its timeout by a few seconds.

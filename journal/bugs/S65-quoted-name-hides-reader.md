# S65: a name in single quotes kept a reader out of `readers()`

**Found by** the `clients2` tester, a model.

**How it showed.** `SELECT new FROM LATERAL daybook.'changes'(0, 'rx')` gave every row, and nobody was listed.

**Cause.** The parser takes a string for a name, and the sieve counted only words.

**Fix.** A string that spells a way to rows, and that the parser has not made a value of, makes the read `possible`. That holds in views' texts and for old records. A refusal's string is also matched in its own case.

**What failed.** The first fix looked for a string beside a dot or a bracket. Random lookups at once found `(TABLE 'rx')`.

**Cost.** None known.

**Tests.** `read_log/quoted_feed_hides_reader` and `read_log/random_lookups_list_their_readers`.

# A large upload whose reply is lost

**Problem.** `archive snapshot` gave up behind an unsteady S3 proxy. A piece had been stored, but its reply was lost. SeaweedFS hangs up on a large write to a taken name,
so each retry saw only a reset, for 45 s. A turn lasts 30, and three lapsed in a row. The proxy logs no dropped replies, so they were inferred from the resets and its seed.

**Wrong guess.** Looking for the name before the upload seemed enough. But the retries are inside `object_store`, after that look.

**Choice.** While a large upload has no answer, the writer looks for the file every 2 s, and then reads it back as usual. No other option was built.
`test_a_large_file_whose_reply_is_lost_is_found` fails without it.

**Result.** The test of a lost site passed 15 of 16 runs. The other waited for a deletion when no small part had been written, after a stall of 11 s that is untraced.
That test now waits for a small part first, and passed 6 of 6.

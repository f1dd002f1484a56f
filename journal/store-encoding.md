# How the store encodes rows

The store must keep the main job in 64 bytes a version, and every rewrite is paid for twelve times.
General compression works on whole blocks, so it is paid again on every lookup. The question was
whether something cheaper could use what we know: rows are cells, and a key's versions are adjacent.

All four variants store a version as a change to the one before it in the block, so `fills + 1`
takes about ten bytes. They differ in what they do with whole rows. Each was filled to 30 million
versions at 200,000 entries a second, all at the same time on one busy machine, once:

| Whole rows | Bytes a version | Bytes flushed an entry | Flush and merge, µs an entry | Warm lookup |
|---|---|---|---|---|
| As they are | 75.7 | 187 | 1.74 | 7.7 µs |
| zstd level 1 on each block | 55.8 | 135 | 3.62 | 12.2 µs |
| A dictionary of whole cells (e06c278) | 66.8 | 157 | 2.03 | 9.4 µs |
| **A dictionary of words** | **45.4** | 106 | 2.24 | 6.6 µs |

The first two are today's code with `MAX_SEARCHED_BYTES` at 0 and `Packer`'s threshold at 0 or 100%.
The third is an earlier commit, with 4 KiB blocks and a fan-in of 16, so it had merged further.

**Whole cells were my first guess**, as in a column store. Then I read the load generator: a name is
a given name and a surname, and directions are a dosage, a complaint and a reference. Only the drug
and the status repeat whole. Real records are no kinder.

**Words** end at a space or at the cell's end, and have 4 to 15 bytes. With its length a word fits
one 128-bit integer, so finding, hashing, comparing and copying it need no loop. A common word takes
one byte and the others two. A row decodes without its neighbours, so a lookup decodes one row and
not a block. The cost is in cache misses on rare words, about 13 ns a word when writing.

Batching the lookups, so that those misses overlap, gained less than I hoped: within the noise. My
first batch was a fixed array on the stack, and clearing it for every row showed in the profile. It
is now a reused vector.

zstd stays for data that words do not suit, such as long documents. A writer tries it on one block
in 64, and keeps using it while it saves half (30% in old runs). Dictionary zstd was not built: the
prototype that chose this layout measured it at 51 bytes a version, on other rows.

The vocabulary here is the load generator's: about 16,000 words. Text with a much larger one, or
without spaces, will fall toward the first row of the table, or the second.

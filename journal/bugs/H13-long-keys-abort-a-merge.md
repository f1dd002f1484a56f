# H13: long keys made a merge abort the projection

## Found by

The `store` tester, a model (store-1).

## How it showed

60,000 keys of 8,100 padded characters were each updated ten times. A merge then held 5.6 GB, wrote 4 GiB and aborted, again after each restart.

## Cause

A long key filled a block by itself, so each version had a block, and an uncompressed fence of 8 KB. Only blocks counted toward a table's size, so the table was never cut.

## Fix

A table's size counts its index and filter. A long key that records share does not count toward their block's size. A table that still passes the limit is the error `TooLarge`: it is reported, and those runs wait ten minutes while others merge.

## Tests

`crates/store/tests/store/long_keys.rs`, with a small store from 0.3.0's writer, and `recovery/long_keys_abort_merge`.

## Cost

Tables hold a few percent fewer blocks. The format is unchanged.

## Other ways, and what is left

`rewriting_everything_needs_little_spare_disk` checked that most versions stayed live by comparing bytes, which depend on the dictionary that a sample happens to give. By its measure, the old writer failed on 4 of 12 seeds. It now counts versions, and checks that the output outweighs the spare room.

# Records of answered reads were lost with a disk or a flipped bit, and nothing said so

**Found by** the `known` tester, a model (known-6).

**How it showed.** Of 20 answered reads, `readers()` listed none once the projection's folder was lost, or one bit of its file of records
was flipped.

**Cause.** The log did not know that a folder held anything. The reader of a file took damage for its end, and had to: a file used again
kept its last batch's bytes after the new ones.

**Fix.** The log keeps a claim for each projection, which names its folder, and no answer relies on a folder before that has committed
(`read-log/src/custody.rs`). A projection that finds another folder's claim, a newer one of its own, or a damaged file commits a gap.
So does one whose machine started again uncleanly, if a role was `batched`. Files are zeroed before they are used again, so anything after
the last sound chunk is damage. A write that a kill could split marks itself unfinished first.

`readers()` shows a gap only if some role had a weaker mode during it. Otherwise every replaced disk would cast doubt on every record.

Not taken: inferring an earlier life from the projection's batches, which misses a folder lost before its first; and ending the claim at
each clean stop, after which a restart beside a full log could answer nobody.

**Test.** `crates/session/tests/session/gaps.rs`, `any_flipped_bit_is_damage_and_a_write_that_was_stopped_is_not` in `read-log/src/sheet.rs`, and
`tests/regressions/scripts/read_log/reads_lost_with_a_disk.py`.

**Cost.** One entry at a folder's first start, and a small synced file every 10 s of use. A gap may be a false alarm: after a write that
a power cut tore, or an emptied folder that held nothing. A copy of a folder that is under 10 s old is not told from the folder, and
nor is the loss of one that 0.4.0 never ran on.

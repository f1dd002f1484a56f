# The archive's format

0.4.0's backup was one zstd frame a part, in the clear. Each run listed every part, and one flipped bit in an unread part lost everything after it (W105).
It also had to become the format of a continuous archive, from which replicas will later read single entries.

## Keys

| Option | Verdict |
|---|---|
| A new key, made by the first `backup` | No. An upgraded operator's off-site copy would lack it, and nothing would show that until the disaster. |
| A public key in `cluster.toml` | No. 0.4.0 does not start with an unknown setting, and a writer could not read back what it wrote. |
| Derived from `checkpoint.key` | **Backups.** A restore has always needed that file. Replicas hold it, and hold the plain log anyway. A host with only the TLS key asks one for the derived key. |
| Data keys in the archive, wrapped by a master key | No. Rewrapping cannot remove the old wrapping under Object Lock, so it protects no more than a ring does. |
| A ring of keys, each part naming its own | **Yes.** Rotation puts a new key in front, and rewrites nothing. |

The salt is a MAC of the content, in place of random bytes. So a mended part has the bytes that it had, which the tests compare. The MAC covers the header too: with the header
only as associated data, two parts with the same entries and different headers would reuse a GCM nonce.

## An auditor with no secret

Before, public keys were enough to check every entry. Storing the leaves in the clear would keep the chain and the tree checkable, at 32 bytes an entry, against about 180 for a whole write.
But nothing would tie the leaves to the ciphertext, so it would show little more than the signed checkpoints do. Instead the header is in the clear, and `archive key` gives a key that reads and cannot sign.

## Parity

128 shards and 4 of parity cost 3.1%, and 528 bytes of checksums. With 64 and 2, at the same cost, one sector across a boundary uses up all of it. The layout follows from the file's length, so no header is vital.
A cut file is therefore not mended by parity, but from the log.

## What was wrong at first

The first version always wrote the new format. That broke going back to 0.4.0 in the middle of an upgrade, so a cluster of version 5 still gets plain parts. Asking a replica for the version was not enough:
it learns of the rise up to half a second late, and the test met that window at its first run. The writer now also looks for the entry itself.

## Room

Sections have kinds, and readers pass over unknown ones, so the log's summary, tiles and filters need no new version. No part states the size of earlier ones, and each has its own checkpoint and edge, so a prefix can be cut.
The header indexes the blocks, but today's reader fetches whole parts, since all its users read in order.

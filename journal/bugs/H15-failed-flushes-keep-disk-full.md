# H15: failed flushes kept a disk full after room had been made

**Found by** `recovery/snapshot_pins_damaged_store`.

**How it showed.** A projection that was mending damage never served again, though its old files had gone. Its folder held 130 MB of a disk of 400. Removed drafts that were still open held the rest.

**Cause.** A large file's space is given back 2 MiB at a time, to spare the log's syncs. A repair tries its flush again at every tick. Each try took what had been given back, failed, and left its draft to be given back in turn.

**Fix.** With under 1 GiB free, a removed file goes in one step. A pause between the tries would have cured only flushes that are smaller than what is given back in it.

**Cost.** On a nearly full disk, a sync may wait while a large file is freed. While the disk is really full, a repair still tries at every tick.

# S57: a plain power cut left a gap in a `synced` role's reads

**Found by** the simulator, once seeds with SQL judged gaps.

**How it showed.** After a projection's power cut, `daybook.reads` said that a file of records was damaged. No answered record was missing.

**Cause.** A file of records is made, written and cleared without a sync until an answer needs one. A start took whatever the power cut tore for damage.

**Fix.** From cluster version 7 each sector of the file has its own checksum and the number of the file's use. One that was not written is sound and stale, and only a bad one is damage.
A file that was never synced is not yet listed, so no `synced` answer relied on it. At first one that was free again got listed with no sync, which the `trailfix2` tester, a model, showed by `read_log/unsynced_new_file_makes_gap`.

**Not taken.** A record of how much was synced is exact only with a second sync before each answer.

**Cost.** Ten bytes a sector. A file that outgrows its size takes one more sync. A power cut still leaves its true gap, for refusals and `batched` reads.

**Tests.** The scenario `power-cut-spares-synced-reads`, and a test of 300 power cuts in `sheet.rs`. Seeds with SQL now reject a gap for damage after a mere power cut.

**A remnant.** A projection that starts with an empty store makes a bare file before it knows the cluster's version. That file stayed as a spare until the next record, and a power cut could tear its clearing.
Seed 3000000000000030 met this once the SQL seeds were redrawn. Bare spares are now removed as soon as the version is known.

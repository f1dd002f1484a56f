# W41: a failed write's reason and request id were saved with the next write

**Found by** the `clients` tester, a model.

**How it showed.** After an `UPDATE` failed at Bind, an unrelated `INSERT` was logged under its reason and id. The corrected update then got `22023`.

**Cause.** Only a statement that had begun to run counted as a try to write.

**Fix.** The session notes the try wherever a write is named: at Execute, at a failed Bind or Describe, at the start of a `COPY`, and for text that
cannot be parsed, unless that starts as a query (`session/label.rs`).

**Test.** `crates/wire/tests/wire/labels.rs`, and the regression `label_passes_to_next_write`.

**Cost.** None.

# W219: a cast of `CHAR(n)` to `BYTEA` lost its padding

**Found by** the `core2` tester, a model, from a lead of the `sql` tester's.

**How it showed.** `sha256(code::bytea)` of a padded value was saved with another digest than PostgreSQL gives.

**Cause.** The cast trimmed the value for every target. PostgreSQL trims only for the text types, and `json` shows the difference too.

**Fix.** Those two casts keep the padding, under a fifth reading of SQL. A stored definition keeps the reading that it was written under, since an index's entries and a generated column's values were made by it.

**Cost.** The new reading is stored only from cluster version 7. During an upgrade, the two releases give such a statement different bytes.
An older index over that cast no longer serves a statement's, until it is made again.

**Tests.** `queries/char_to_bytea_loses_padding`, and `upgrades/stored_cast_keeps_trimming` for the older definitions.

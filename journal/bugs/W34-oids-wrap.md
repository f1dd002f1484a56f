# After 2^24 spaces, the catalogs described another table

**Found by** the `edges` tester, a model (edges-10).

**How it showed.** `pg_attribute` gave a new table an old one's columns.

**Cause.** An OID is a space and one byte, in 32 bits.

**Fix.** A statement that needs a space past that gets `54000`. Using spaces again would join two tables' histories, and the protocol fixes an OID's width.

**Test.** `no_space_is_given_out_whose_oid_would_wrap` in `crates/write/tests/races/retention.rs`.

**Cost.** A cluster that has used them all can create nothing more, and restart no sequence. A role with `CREATE` can bring that about on purpose, in minutes.
Tables that an older release created past the limit keep their wrong OIDs.

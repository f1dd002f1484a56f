# W77: a dump of data alone loaded again what a stopped whole dump had loaded

**Found by** the `operator3` tester, a model.

**How it showed.** The rows of a table with no key were there twice, with exit 0.

**Cause.** Only a dump of data alone left a note on its tables.

**Fix.** Every dump does, once its schema has committed. The `tools2` tester, a model, then found that a load under `--again` held back only a dump with the same label. It now holds back one with none, too.

**Cost.** One more entry with no rows for each table of a dump.

**Tests.** The scripts `data_dump_after_stopped_dump` and `data_dump_after_labelled_dump`.

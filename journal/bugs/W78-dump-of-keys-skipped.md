# W78: a dump of keys was called loaded after its tables had been made anew

**Found by** the `operator3` tester, a model.

**How it showed.** `import` said "loaded 0 rows", and the tables took a duplicate and an orphan.

**Cause.** A part that had been loaded was checked only by its rows, and by the tables that it created. The message was that of a real load.

**Fix.** In a dump with no rows, each statement that makes something is tried and rolled back. Unless it fails because that exists, the dump is refused. A dump that is passed over says so.

**Not taken.** The same for a dump with rows. Dropping a constraint is one way to let a stopped load go on.

**Cost.** A rerun of such a dump leaves a refusal in the read log for each of those statements.

**Tests.** The scripts `dump_of_keys_skipped` and `dump_check_skipped`. The `tools2` tester, a model, wrote the second, for a constraint with no `ONLY`, which the first fix missed.

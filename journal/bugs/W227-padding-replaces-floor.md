# W227: write errors left only padding in both copies of the floor

**Found by** reading the fixes of [H42](H42-unusable-files.md), as a lead of the second check of 0.6.0. The `log` fixer, a model, showed it. No release had it.

**How it showed.** A trimmed replica was started once while `floor` and `floor-copy` refused writes. Both then held zeros, and it served nothing after the fault had passed.

**Cause.** `Disk::overwrite` replaces a file that refuses a write by one with just those bytes. The floor used it for its padding too.

The test then found a second way. The old file was set aside before its successor was synced or had the name, so two write errors and a power cut could leave no copy.

**Fix.** Padding is a plain write, whose failure is ignored. A successor is synced, and then takes the name in one rename.

The tree's tiles also use an offset. A file of them that is replaced loses its other tiles, which are made again from the log, as when it is missing.

**Cost.** One more sync for a file that is replaced.

**Tests.** `recovery/padding_replaces_floor`, and `no_write_errors_lose_the_floor_even_with_a_power_cut`, which tries every set of failing writes with a power cut at every step.

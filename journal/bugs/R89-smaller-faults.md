# R89: smaller faults

**An enum column cannot become `TEXT`.** The `clients` tester, a model, found that `docs/schema.md` allowed it. The refusal was written on purpose with enums, in 1efc06c9, and that page was not changed. So the page was the mistake. It is corrected, and the script is gone, as its finder advised for that case.

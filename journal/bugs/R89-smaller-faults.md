# R89: smaller faults

**An enum column cannot become `TEXT`.** The `clients` tester, a model, found that `docs/schema.md` allowed it. The refusal was written on purpose with enums, in 1efc06c9, and that page was not changed. So the page was the mistake. It is corrected, as its finder advised for that case. The script is listed with the limits.

**The sweep of request ids stuck on a record near 64 MiB.** The `suspects` tester, a model, showed it with `limits/sweep_sticks_on_large_record`. A deletion carries the old value, and a step ended only once it was already past 1 MiB. So 0.9 MiB and 63.5 MiB went into one entry, each time. A step now ends before the record that would take it past 1 MiB.

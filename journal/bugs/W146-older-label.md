# W146: an earlier `--again` hid a stopped load

**Found by** the `imports6` tester, a model.

**How it showed.** The wholly corrected file of a stopped load was loaded with exit 0, if a load with `--again` had run beside it, or gone into another table that had the name.

**Cause.** `to_stopped_load` ended its search at the first labelled load in the lists. Their order is not that of the parts.

**Fix.** A labelled load answers only for loads whose last part came before its first. For a load of this table, it must have gone into this table too.

**Cost.** The search no longer ends early, so it asks about up to 100 loads for each name, as it does with no label.

**Tests.** The script `older_label_hides_stopped_load`.

# W136: the timeline called a change of a dropped column no change

**Found by** the `operator5` tester, a model.

**How it showed.** An update from 5 mg to 50 mg read "saved again with the same values", if the key's column was added later and the changed one dropped.

**Cause.** Under a definition without the key's column the record could not be named, so it was compared in today's columns.

**Fix.** It is read there by its stored rows.

**Cost.** None known.

**Tests.** `history/timeline_denies_change`.

# R122: an enum column could not become `TEXT`

**Found by** the `clients` tester, a model.

**How it showed.** `ALTER COLUMN ... TYPE text` got `0A000`, though 0.5.0's manual allowed it.

**Cause.** It was refused outright. A cell holds its label, so old rows need no catalog. But a constant in a default or a check is kept in its old type by a cast, which could not spell an enum.

**Fix.** It is allowed from cluster version 7, for arrays too. Those casts have the enum's name. A default that is one label stays as it is, so the enum can then be dropped.

**Tests.** In `schema`: `enum_column_cannot_become_text` and `enum_as_text_keeps_its_past`.

# R70: `FOR NO KEY UPDATE` and `FOR KEY SHARE` were called syntax errors

**Found by** the `connectors` tester, a model.

**How it showed.** Both got `42601`, where `FOR SHARE` gets `0A000` and a hint.

**Cause.** The parser lacks them.

**Fix.** They are refused before it runs.

**Cost.** None known.

**Tests.** `statements/key_lock_called_syntax_error`.

# W229: `set_config` ignored its argument's cast

**Found by** the `clients3` tester, a model. 0.5.0 has it too.

**How it showed.** `set_config('app.restricted', $1::text, true)` with a boolean set `t`, so a policy that compared with `'true'` showed a sealed row.

**Cause.** The command took each argument's output form. For `BOOLEAN` and `CHAR` the cast to text differs.

**Fix.** It takes the cast's.

**Not changed.** `SET app.shop = 007` keeps its zeros, where PostgreSQL gives 7. Dropping them would change request ids across the upgrade.

**Test.** `statements/set_config_skips_cast`.

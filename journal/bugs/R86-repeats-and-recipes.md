# R86: a repeat hid its commit, and two recipes failed

**Found by** the `names` and `clients` testers, both models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A repeat got `22023` at `SET LOCAL ROLE` of a dropped role, though its request had committed | Only `42501` and `YD002` were checked against the record | That error is too, and becomes `40003` | `transactions/dropped_role_hides_commit` |
| The JDBC recipe got `0A000` with `preferQueryMode=simple` | The driver puts each argument in brackets | An argument of `set_config` may have any number of them | `transactions/recipe_fails_in_simple_mode` |
| The recipes for psycopg and SQLAlchemy retried a wrong password for ever | libpq gives a failed login no code, like a lost connection | They look at its message | `test_a_wrong_password_is_not_retried_for_ever`, for every recipe |

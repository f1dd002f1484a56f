# W43: `export` wrote a number for a table's name

**Found by** the `clients` tester, a model.

**How it showed.** `conrelid::regclass` was exported as `65536`.

**Cause.** Values arrive in binary, and only the catalog has the name.

**Fix.** A column of `regclass` or a like type is refused, with the advice to cast it.

**Not taken.** Asking for text. The driver cannot do that for a prepared statement, and gives no types for any other.

**Cost.** Such a query needs a cast.

**Tests.** The script `export_gives_numbers_for_names`. The first fix refused `regtype` too, which needs no catalog: the `tools2` tester, a model, wrote `export_refuses_type_names`.

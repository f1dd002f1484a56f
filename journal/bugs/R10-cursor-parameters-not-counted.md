# R10: `DECLARE` with a parameter of no declared type broke the protocol

**Found by** the `clients` tester, a model.

**How it showed.** Through postgres_fdw, any query with a parameter got `08P01`.

**Cause.** A command had only the parameters that its client listed.

**Fix.** `DECLARE` has those of its query too. They stay text until the plan that runs gives them types, as a listed parameter of no type already did.

**What failed.** That alone read a binary argument as text, and gave other rows, as the `mending` tester, a model, showed with `cursor_binary_parameter`. Bind now prepares the query for such an argument's type.

**Cost.** None.

**Tests.** The script `cursor_parameters_not_counted`.

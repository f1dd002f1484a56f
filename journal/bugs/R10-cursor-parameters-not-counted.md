# R10: `DECLARE` with a parameter of no declared type broke the protocol

**Found by** the `clients` tester, a model.

**How it showed.** Through postgres_fdw, any query with a parameter got `08P01`.

**Cause.** A command had only the parameters that its client listed.

**Fix.** `DECLARE` has those of its query too. They stay text until the plan that runs gives them types, as a listed parameter of no type already did.

**Cost.** None.

**Tests.** The script `cursor_parameters_not_counted`.

# H12: commands hung while the URL's first projection was frozen

**Found by** the `specs` tester, a model.

**How it showed.** `sql`, `export`, `import` and `receipt` never ended, though three other projections served.

**Cause.** `tokio-postgres` limits only the TCP connection, which a frozen process's kernel accepts.

**Fix.** The client tries each host in turn, and gives the whole login `connect_timeout`, or 20 s.

**What is left.** A projection that freezes after the login still holds a command up, as it does any client.

**What failed.** The first fix cut every URL at its hosts, and broke those with `hostaddr` or a `?` in the password, as the `tools2` tester, a model, showed with `url_hosts_split_wrongly`. With `hostaddr`, a frozen first host now fails the command in time, and is not passed.

**Cost.** A login that takes over 20 s now fails.

**Tests.** `a_command_passes_a_frozen_projection` in `crates/cli/tests/cluster/output.rs`, and the script `command_hangs_on_frozen_projection`.

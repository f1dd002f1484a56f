# S18: after `OWNER TO`, the old owner kept a grant that could not be seen or revoked

**Found by** the `clients4` tester, a model.

**How it showed.** `GRANT ALL ON ALL TABLES` named a role that owned one of them. After that table was given away, the role still read it and deleted from it.

**Cause.** A grant to the owner is stored beside the ownership, and `OWNER TO` moved only the ownership.

**Fix.** A change of owner removes the old owner's grant, as in PostgreSQL. That also covers such grants that earlier releases stored.

**Test.** `no_way_to_read_outlasts_any_way_to_take_access_away` in `crates/session/tests/session/revocations.rs`, and the regression `old_owner_keeps_access`.

**Cost.** To keep the old owner's access, grant it after the change. Grants that outlasted an earlier change stay, and are listed.

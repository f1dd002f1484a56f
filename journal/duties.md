# Duties that reach no row

In 0.6.0 whoever created users or placed holds was a superuser, and so could read every patient. A tester, a model, named that as a reason to fail a security review. Nothing here was chosen by measurement.

## `CREATEROLE`

PostgreSQL's rules would not do. In version 15 the holder can grant itself any role that is no superuser. From version 16 it administers the roles that it creates, so it can set their passwords once someone has granted them a table.

The rule here is that whoever decides how a role logs in can become it. Four designs were weighed against that, on paper:

| Design | The way to a patient's row |
|---|---|
| It sets a new role's first password | It remembers the password, and waits for the role's first grant |
| It sets no password, but any role's method | It gives a group `LOGIN` and the method `token`. Its own token may already list a group of that name |
| It sets the method of the roles that it has created | The same, with a group that it created and that an owner was later asked to grant to |
| **It sets up its own roles only until they are given anything** | None is known. Whoever grants to a role sees how that logs in, and it cannot change afterwards |

For the same reason it locks roles, but does not unlock them: it may know the password of a colleague who has left. The cost is that a superuser must extend a locum's `VALID UNTIL`.

"Given anything" is not a list of gifts. The role's record must equal a new one's, apart from the fields that the creator may set, and no other record may name it. So a field that is added later counts as a gift.

It cannot drop a role that has members. That would take them out of the group, and so out of any restrictive policy that reaches them through it.

## `ADMIN OPTION`

Only a superuser gives it. If stewards could pass it on, each membership would need its grantor, and `REVOKE` would need `CASCADE`.

## Holds and `pg_monitor`

These are names in the role's record. The alternative was a list of grants on each procedure, as tables have, but all eight bits of a privilege are taken.
`pg_monitor` has no record of its own, since an upgraded log has no entry that could have created it.

A monitor's view of a statement keeps a fixed list of kinds of token, and blanks all others. The blanking comes before the monitor's own conditions, so `WHERE query LIKE ...` learns nothing.

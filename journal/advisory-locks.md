# Advisory locks, and what the migration tools needed

A model's review tried 0.6.0 with five migration tools. Active Record could not connect, three tools stopped at an advisory lock, and two clients that each held a row for 2.5 s never committed.

## Where a lock lives

| Option | For | Against |
|---|---|---|
| The leader's queue, beside row locks | No entries, and waiters in order | A new leader forgets it. A row lock may be lost, since the certifier still decides what commits. A migration's lock spans many commits, and nothing else stands behind it |
| A key in the log | It outlives the leader, and a commit can depend on it | Two entries for each lock, and a lease, since a dead projection frees nothing |

We chose the log. The lease only decides when another session may take over. What keeps the old holder out is the fence: each of its writes reads the lock's key, so the leader refuses any that would follow the takeover. A wrong clock can therefore end a session, but cannot let two commit.

Three smaller choices followed from that.

- **A lock is taken by a command, not by a function.** A statement may run several times, and a function would have to remember its first result. A command runs once. It also leaves views and receipts nothing to refuse. The cost is that a key must be a constant or a parameter, which is all that the five tools send.
- **The transaction moves at its next statement, not at the lock.** Moving can fail with `40001`. If the call itself failed so, the session would hold a lock that its client did not know of.
- **A proposal in doubt is settled by a write of the lease.** A cancelled attempt may still commit. Every attempt reads its projection's lease, so the entry that frees an abandoned lock also renews the lease, and no earlier attempt can commit after it.

A restore needs no code of its own. A lock names the position at which it was found free, and has no force if a restore's key is later.

Waiters look at their own projection's state, after pauses that double from 2 to 100 ms. An order among them would cost an entry for each waiter, and migrations do not need one.

## A fence for one connection was not enough

We had assumed that a lock's holder writes on the connection that has the lock. The first test with two real Rails deployments committed both migrations.
Active Record 6.1 opens a second connection for its lock. An ordinary migration was still safe, since it inserts its version under a primary key in the same transaction. One with `disable_ddl_transaction!` was not. PostgreSQL keeps the lock through a freeze, so there it is safe.

| Option | Cost |
|---|---|
| Document it | The one framework that the locks were built for stays exposed |
| Let every session of that role and address read the lock's key | An application that holds a lock all day would have no straight path, and each unlock would make its writes run again |
| Let a takeover count as a change of schema | Every open write runs again, once for each takeover. Each commit compares two numbers in memory |

We chose the last. Every write has already read the schema's key, so none from before the takeover can commit. The first later run on the old holder's projection finds the lost lock, and ends that role's sessions from the same address.
That projection has been silent for 15 s, so its clients expect to reconnect. A holder's own writes still read the lock's key, which is what stops one that was in doubt from committing after an ordinary unlock.

## The check

In the simulator, three clients race under one lock. Each counts the rows of a table with no key, and inserts the next number in a later transaction, so only the fence prevents a duplicate. The holder's projection is paused until another has taken over, and half the time the leader dies too.
Two bugs are planted. Random seeds catch a fence that is left out. A scenario with two connections catches a takeover that leaves the schema's key alone.

## What the real tools showed

The review's list of gaps was not the whole of it.

- **Active Record took `DEFAULT 'open'` for no default, with no error.** It recognises a literal only by the cast that PostgreSQL prints after it. Knex's `columnInfo` showed the difference first. The catalogs now print that cast. Dumps are unchanged.
- **`drizzle-kit pull` took an array for a scalar, and both it and Active Record misread checks,** again with no error. `attndims` was always 0, and `pg_get_constraintdef` lacked PostgreSQL's second pair of brackets. The test therefore compares what each tool reads back, and not only the dump.
- **drizzle-kit names each identity's sequence, and spells out its `MAXVALUE`,** in `CREATE TABLE`. Both were refused.
- **`->>` on `json` would have made `'{...}' ->> 'a'` ambiguous,** as it is in PostgreSQL, and broken stored views. An operand with no type still means `jsonb`.

`as_of()` is respelt while the text is cut into tokens, and not in the parser. `daybook.readers()` judges old statements by their tokens, so it sees the clause too.

`ctid` is left out. Of the tools that were tried, only Laravel sends it.

## The lease of row locks

It was 2 s, so a holder that waited for an insurer always lost to the next in line. It is now a setting, 30 s by default. The cost is that an idle holder now makes writers of its row fail with `YD003` for 30 s, where they used to outwait it. PostgreSQL would make them wait for ever.

# Labels behind a pooler

**Problem.** In transaction mode PgBouncer gives a connection to another client without a word, so an id, reason or person from a plain `SET` labelled the next client's work.

| Option | Verdict |
|---|---|
| Refuse every plain `SET` of a label | It would break each direct client that names its person once, as the manual allows |
| Know the pooler by its login | It sends only a user and a database, as psycopg does |
| Let the pooler carry the labels | It skips a value of over 127 bytes in silence |
| Let it carry a stamp of them | Chosen |

PgBouncer keeps five reported parameters for each client, and sets them on any connection where they differ. So the session reports a stamp as the end of `DateStyle`'s value.
It uses the name `datestyle`, which the pooler matches and drivers do not. `application_name` would not do, since the pooler never restores an empty value.

A client that comes with another stamp drops the connection's labels. If its stamp says that it had some, the statements that need them get `55000`. The block after a spent id also follows its own client now.

**A client with no stamp,** as JDBC is at first, is announced by a plain `SET DateStyle='ISO';`. The first build dropped the labels then. The `labelfix2` tester, a model, showed that a direct client can send the same bytes, and that a pool's `connect_query` may have set the person for everyone.
Now they are dropped only if a stamp has come back on that connection, and its first script named no person. Otherwise the client gets `55000` until it sets or resets them.

**Cost.** One more message at login, and whenever a plain label changes. A new JDBC client can be refused for a label that another left on the connection. A person from `connect_query` cannot be told from a first client's own, so it must move to `ALTER ROLE`.

**Not covered.** A pooler that does not restore `DateStyle`. The manual names only PgBouncer.

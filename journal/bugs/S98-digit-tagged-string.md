# S98: `pg_monitor` saw a string that was quoted with a digit

A tester, a model, found it before any release had `pg_monitor`.

That role sees other roles' statements with `?` for each constant. The lexer that hides them took `$1$Jane` for a parameter, while the parser takes `$1$Jane Roe$1$` for a string. So the name was shown.
PostgreSQL refuses such a tag. We did not, since a stored view may have one. The lexer now reads it as the parser does.

The test is `access/monitor_sees_digit_tagged_string`.

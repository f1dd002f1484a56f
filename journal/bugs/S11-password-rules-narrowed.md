# The narrower password rules let five spellings into the read log

**Found by** the `third` tester, a model (third-6). 0.3.0 has all five. Four came back when the rules were narrowed to spare harmless records.

| How it showed | Cause | Fix |
|---|---|---|
| A read of `E'ALTER ROLE a PASSWORD\n''pw'''`, or with a newline and a comment before the string | Only white space could part the word from its string | In a role's statement, escapes and comments are passed over |
| A read of `$$ALTER ROLE a PASSWORD'!pw'$$` | A touching quote opened a string only before a name's character | The number of quotes before it tells whether it opens one |
| A refused `PASSWORD‘pw’` or `PASSWORDpw` | Word and value are one token, which passed for an option with no value | What touches an unknown option, or `PASSWORD`, is its value |
| A refused `CREATE ROLE a IN ROLE b PASWORD "pw"` | The search for an unknown option ended at `IN` | It passes over lists of names |

The finding proposed to count anything after the word but a name's character or the closing quote. That would withhold harmless searches
such as `LIKE 'create user %password%'`, so a string must follow.

**Test.** `a_password_is_withheld_whatever_parts_it_from_the_word`, `a_refusal_ends_before_a_value_that_is_no_string` and more cases in
`records_without_a_password_stay_as_they_were`, all in `crates/evidence/src/read_log/passwords.rs`.

**Cost.** One more pass over a refused text, and over a read that has the word. The rules still go by spelling, so a statement that is built
in a way they do not know is recorded.

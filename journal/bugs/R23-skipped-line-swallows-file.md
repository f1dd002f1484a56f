# R23: after a skipped line, any later inch mark refused the file

**Found by** the `second` tester, a model. No release had it.

**How it showed.** With `2,"Acme" bolt` skipped, `pipe 12"` a thousand rows later was taken for the end of that row. So was `say "hi"`.

**Cause.** A fix of W26 looked for the closing quote without limit, and took any quote at a field's end for it.

**Fix.** If the skipped line's quotes pair up, the search ends after 20 rows of the right width. A file of one column has no such limit, as any line
fits it. Words in a pair of quotes close nothing. Counting quotes alone, as was proposed, would load the rest of `"The 5" house` again.

**Cost.** It is a judgement. The rest of a skipped row is loaded, as in 0.3.0, if its first line's quotes pair up and its next 20 lines all read as rows,
or if it ends like `say "hi"`. A nearer inch mark, or any after an odd number of quotes, still refuses the file until the line is corrected.

**Tests.** `a_skipped_line_whose_quotes_pair_up_is_not_closed_by_a_distant_inch_mark` in `crates/files/src/import/tests.rs`.

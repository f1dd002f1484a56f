# W235: `import --create` loaded a file with `$` or `~` between its fields as one column

**Found by** a tester, a model, with the layouts of two public drug files.

**Cause.** Four separators were tried, and a file that none of them split had one column. If its values held semicolons, the header passed for a title, and the rows were cut there.

**Fix.** A lone name that holds a likely separator is refused until `--separator` is given. So is a title, if each row below has as many of that mark.
Trying more separators was weighed and not built: `$` is in many prices, so ordinary files would have had two readings.

**Test.** `a_separator_that_is_not_tried_is_asked_for`.

# W223: a function spells an array of `regclass` as numbers

**Found by** the `shapes` fixer, a model. **It is open,** and no fix has been tried.

**How it shows.** `array_to_string(ARRAY['rx'::regclass], ',')` gives an OID, and so do `concat` and `to_jsonb`.

**Cause,** by reading. A function of any type is given a single such value as text, but an array as it is.

**Test.** `statements/array_of_names_gives_numbers`, which is expected to fail.

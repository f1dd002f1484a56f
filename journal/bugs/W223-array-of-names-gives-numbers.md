# W223: a function spelt an array of `regclass` as numbers

**Found by** the `shapes` fixer, a model.

**How it showed.** `array_to_string(ARRAY['rx'::regclass], ',')` gave an OID, and so did `concat` and `to_jsonb`.

**Cause.** A function of any type was given a single such value as text, but an array as it was.

**Fix.** It is given `text[]`, and so is a function of an array that returns text.

**Cost.** None was measured. The names are looked up, as a cast's are.

**Test.** `statements/array_of_names_gives_numbers`.

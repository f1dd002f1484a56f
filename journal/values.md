# Values: PostgreSQL's answers, the same on every replica

## The problem

An auditor compares our output with PostgreSQL's and with another projection's. A sum that is off in
its last place, or a timestamp shown with one machine's zone files, is a wrong historical answer. The
same values also run through the write path, which has about 10 µs for a whole transaction.

## Decisions

**NUMERIC is an `i64` and a scale, with a shared big integer behind it.** A 96-bit decimal library
cannot hold PostgreSQL's range, and PostgreSQL's rule for a quotient's scale (16 significant digits,
estimated in groups of four) has to be written by hand whichever library holds the digits. So the
question was only whether the small path earns its code. From
`cargo run --release -p daybook-value --example value_speed`, best of 15 rounds on a busy shared machine:

| One addition | ns |
|---|---|
| `Numeric`, small path, scales aligned | 3.0 |
| Bare `BigInt` | 7.4 |
| `BigInt` in an `Arc`, as a 24-byte value that clones freely needs | 30.4 |
| `Numeric` through the resolved operator | 15.3 |

I expected the bare big integer to be far slower. It is not; the cost is the allocation that sharing
needs. The small path stays, also because `NUMERIC(p <= 18, s)` is stored as that same integer, which
lets the leader add to it.

**Keys depend on the value, not the type.** A `NUMERIC(8,2)` key could be a scaled integer, a byte or
so shorter. Then a lookup with `1.234` would need its own rounding rule, and a wider column a rewrite.
With one encoding for all widths, the bytes also serve for sorting and grouping. NULL is `ff`, which
neither UTF-8 nor an ordered integer starts with, so nullable index columns cost no extra byte.

**Our own calendar, a library's zones.** Date libraries stop at the year 9999, and PostgreSQL's dates
reach 5,874,897. The calendar is a page of arithmetic. `jiff` supplies offsets from its bundled
database; a later instant is moved back by whole 400-year cycles before it is asked.

**Outside tables are frozen.** Zone rules were already compiled in, but a `cargo update` could have changed them, and with
them the bytes of an answer that has a receipt. So could a newer compiler, through `upper()` and Unicode. The choice was between
naming a version of the rules in the log, so that each position is read with the rules of its day, and freezing them. The
first is right in the end, but needs every past version in the binary, and there is only one yet. So the data is pinned, and a
test digests every zone's transitions and every character's case and class. Adopting new rules will need that log entry.

**`min` and `max` do not depend on row order.** Between `1.0` and `1.00`, PostgreSQL's choice follows
the order of the rows, so the bytes would follow the index used. We keep the one with more places.
Float sums cannot be fixed that way, so they are flagged as order-dependent.

**Regular expressions search twice.** Rust's engine prefers the first alternative and PostgreSQL the
longest match, so `a|ab` would silently extract different text. One search finds the start; a second,
anchored there, finds the longest end.

## How it was checked

The tests hold 3,029 answers recorded from PostgreSQL 15.18: 529 chosen cases and 2,500 random ones.
A first run of 60,000 random expressions had 47 differences:

- 19 were one bug of ours: `'[]' #- '{a}'` must return `[]` without looking at the path.
- 27 were nonsense text, such as `'55'` as a date, refused by both with different class 22 codes. The
  random cases now compare those errors by class; the chosen ones still compare exactly.
- 1 was nonsense that PostgreSQL accepts as a date (`'5505.338e5'`). We still refuse it.

After the fix, 300,000 new expressions (seed 7; 45,970 of them errors in PostgreSQL) had two
differences, both of the last kind. No value differed.

Random valid input missed a panic that a second test found at once, by calling every signature with
extreme arguments: `to_char` sliced a template in the middle of `é`.

## Checking against PostgreSQL

`cargo test -p daybook-value` compares with answers recorded from PostgreSQL 15. To try new random
cases against a server that `psql` reaches:

```sh
cd crates/value/tests/postgres
python3 generate.py 7 100000 > /tmp/cases.tsv && ./record.sh /tmp/cases.tsv
DAYBOOK_CASES=/tmp/cases.tsv cargo test -p daybook-value --test postgres -- --nocapture
```

A write refuses a value that would be refused as input, however it was built. A value that has been saved is read, and shown in the change feed, whatever its size.

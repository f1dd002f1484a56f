# W43: `export` rounded a number that the server sent in full

**Found by** the `clients` tester, a model.

**How it showed.** A column's scale was widened between the command's prepare and its execution. The file had the value at the old scale.

**Cause.** Values were read as input: assigned to the described type, and under the limits on input.

**Fix.** They are read as stored values of the base type. Parquet's decimal pads a number with fewer places, and refuses one that it cannot hold exactly. It used to take out the point, which was right only because of the rounding.

**Cost.** None.

**Tests.** `a_number_of_another_scale_keeps_its_value_or_is_refused` in `crates/files/src/export/parquet.rs`, and the script `export_rounds_widened_column`, whose relay makes the order certain.

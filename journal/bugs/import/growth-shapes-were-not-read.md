# Growth shapes were not read

**Found by** reading the code, and reproduced against OpenDSS. A load of 100 kW with a growth shape draws 285 kW there in year 6. The import gave it the 113 kW of the default rate, and listed `growth` as not read.

**Cause.** Nothing read a `GrowthShape`.

**Fix.** `growth.rs` compounds its multipliers up to the script's `year`, from arrays or files, as OpenDSS does. A shape that is missing or can't be read is refused, unless the year is 0.

**Tests.** `each_statement_changes_the_load_as_it_does_in_opendss` and `a_growth_shapes_file_is_read_and_a_shape_that_is_missing_is_refused`.

**Cost.** A shape with no `npts` counts all its points, where OpenDSS counts none.

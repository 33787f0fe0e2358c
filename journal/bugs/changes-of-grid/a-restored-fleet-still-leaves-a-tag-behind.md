# A restored fleet still leaves a tag behind

**Found by** a tester of the newest fixes. A close energized tagged line, if its section had been renamed since the backup, or if `--revision` came before `--push`.

**Cause.** The old copy's names were looked up in the new grid. With no `--push`, nobody was asked.

**Fix.** A section whose name has gone is known by its switches. Every `--revision` asks the controllers, if the grid has an open manual switch between two sections.

**Test.** `a_copy_that_overrules_before_it_pushes_follows_tagged_line_under_a_name_that_it_never_had`, in `crates/larkspur/tests/field/restored_fleet.rs`.

**Cost.** With the controllers out of reach, a `--revision` tags beside every open manual switch, and lists those tags.

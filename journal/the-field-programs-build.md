# The field program's build

## The problem

The prototypes' fast `larkspur-node` came from a second script, which the next `cargo build` undid. It linked statically, at fixed addresses, with fat LTO and with its code padded to huge pages.
Without it, one storm of three on 12,000 processes was valid, against three of three. But a static program ignores `LD_PRELOAD`, which the tests of disks and clocks need, and fixed addresses give up a defence on real poles.

## What each part gains

Six builds ran side by side in each of three storms on 12,000, on four cores each, with the cores drawn afresh. So they shared the storm and the machine's noise. The first two storms had a busy hypervisor.

| build | µs a turn on a core | against the first | KiB each |
| --- | --- | --- | --- |
| Plain | 128.5; 146.3; 55.1 | | 383 to 418 |
| Huge pages | 128.2; 135.4; 53.4 | −4% | 377 to 387 |
| Fixed addresses | 133.1; 144.3; 58.4 | +3% | 322 to 353 |
| Both | 127.4; 140.0; 55.3 | −2% | 333 to 351 |
| Both, and fat LTO in one unit | 117.0; 133.0; 52.0 | −8% | 324 to 345 |
| All that, and static | 113.8; 128.8; 52.6 | −9% | 263 to 273 |

We had guessed that the static link was the main gain. It is worth about 1% and 70 KiB.

## The choice

- **Huge pages stay.** Two aligned sections in the program's own source do it, so every way of building gives the same program, with no linker script and no flags. Constants stay unexecutable, and addresses stay random, though with 9 bits less.
  In two more storms a turn took 56.3 and 56.3 µs, against 58.7 and 60.0 for the plain build. The file grows from 5.3 to 9.4 MB, and the package is 3.8 MB. It is only for optimized builds on x86-64. GNU ld splits the code so that less of it fits huge pages.
- **Fat LTO is given up, at a cost of 6%.** Cargo sets it only for a whole profile, so `larkspur`, which is nine times as large, would be optimized on one core in every build. One code unit for each of the field program's crates was not tried.
- **The static link and fixed addresses go.** The lab still gives its own controllers the same addresses.

[The storm](a-valid-twelve-thousand.md) won the difference back in other ways.

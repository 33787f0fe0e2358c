# A package for a pole

**Problem.** The drivers lived in one program with the lab, the import and the console. An upgrade copied 46 MB to each pole, which is 25 minutes on a radio of 250 kbit/s.
No ARM build was documented, though that is what most poles have.

## Size

| option | result |
| --- | --- |
| A crate of its own for the pole's programs | Not built. `cargo install` would need two commands, and the tests find both programs through one package. |
| **A second program over the same commands, as a library** | Chosen. The linker drops the rest: 10.3 MB in place of 45.8, before stripping. Each verb is still written once. |
| A profile that optimizes for size | Not tried. The package already meets its goal of 6 MB, and holds the programs that CI has tested. |

With the controller, stripped and compressed, the package is 3.6 MB for x86-64 and 3.0 MB for ARMv7. The ARM one unpacks to 8.9 MB.
It installs the small program under the name `larkspur`, so every command and unit that the manual shows for a pole works unchanged.

## Beside the running release

An ordinary package replaces its programs. A controller that then restarted by chance would come up on a new wire format, and be silent to its neighbours until they followed.
So each release is a package of its own, and `update-alternatives` holds the choice. The first install pins it, or else the next might win by priority.

## What is not done

- One order that changes a group over, and a pole that follows its neighbours. The utility's own tools must still stop and start each group.
- ARM in CI. The toolchain there has no standard library for it. We built that from source once, with Rust 1.96, and ran nine bench cases under `qemu-arm`, over DNP3 and Modbus, with drivers killed in mid-move. All passed.
- The units were not started by systemd.

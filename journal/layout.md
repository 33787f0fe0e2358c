# The layout of the code

## The problem

At 0.5.0, 26 of the 62 files in `core` imported each other in one circle. Permits appeared in 30 files. One file held all the waits, and one all the mutants, so every change met in them.
The field program's crate also held the switchgear port, the operator's client and the keeper, so a second driver or a console had to depend on all of it, and the simulator could not run the keeper.

## What was done

- `port`, `driver`, `operator`, `keeper` and `files` became crates. `files` was not planned: both sides of the operator's connection needed it.
- `core` became layers: `messages`, `plan`, `situation`, `isolation`, `capacity`, `switching`, `reasons` and `orders`. `isolation` was not planned either, and took the files that fitted no other.
- The circle had few causes. `Notice` named six types that lived beside the logic which filled them, `Situation` called into `late_hold`, and the executor asked `orders` what held a close up.
  Moving those types and two functions ended it (96e512c8).
- A wait that one layer uses lives in that layer. The mutants are kept by area.

After the moves in `core` and `interlock`, 36 known issues gave the same traces as before, byte for byte. The moves between crates were checked by their tests alone.

## What was left

The interlock's `evidence/` is a folder, and not yet one type. Only measured power has a type with a sign; booked power is still a bare number.

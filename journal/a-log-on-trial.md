# A log is believed only as far as the points bear it out

## The problem

A map can give an event the wrong id, and a relay can leave one out. The driver compared the log with the points only after playing it. With the two directions swapped, the controllers had a false
record for 0.4 s, and an approval could act on what came of it. A pickup that the log lacked was never noticed, since the points agreed again 80 ms later. A restart forgot the contradiction.
And a stopped clock took the controller down, with its `open` and `tag`, though the points were sound.

## Options

| option | result |
| --- | --- |
| Count a relay unfit until each of its events has been seen | Not built. Some come only with a fault, so no feeder would heal its first one. `check --watch-s` names the events that are unproved. |
| Play the log, and take the record back at a contradiction | This was the old design. The neighbours have the record by then. |
| **Play nothing while the polls have shown a change that the log has not** | A sound log pays nothing, since an event is told only at its end anyway. A false one ends in a gap, which leaves doubts and no record. |

A log that is contradicted, or whose clock has failed, is then set aside by one rule: the relay is polled, and is unfit. A clock can prove itself again by running true. A log can't, since the
missing event may not come for a year, so that takes a person's `trust-log`.

## Wrong guesses

Making the verdict last made its false alarms matter. Two tests on real processes found one each. Points that had frozen and thawed seemed to change long after their entries, so they now count only once their heartbeat
has moved. A map that had lost its `panel_opens` contradicted the saved place in the log, which a restart used to hide. That is now a plain gap. Other edits of a map, such as a corrected `invert`, still need `trust-log`.

## Read-only, and the check

Both are written once, above the protocol. Every control leaves by one function, which a read-only driver stops. Its controller refuses an order to move before that can set a hold. Treating it as local mode would have
needed no new field, but the planner leaves such a switch out, so there would have been no advice.

A Modbus log is read by writing a selection register. Somebody who was promised no writes would see them on the wire, so that needs `--read-log`, and the default is to poll.

The check follows the relay with the driver's own code. It has three verdicts, because most of its tests can't be made on a quiet line. Power shows only that the side and the sign agree, so two wrongs pass, and it says so.

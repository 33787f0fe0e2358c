# Safe defaults

## The problem

A review of 0.5.0 found hazards that the manual only warned of. A new feeder turned closing on by itself, though the README called that unsafe. A map could leave out `serial` and
`panel_opens` in silence: with two addresses swapped, `open` was answered "done" while another feeder's switch opened. `provision` took guessed ratings and a `flag_ms` of 0.
A relay's own hot-line tag covered only the two sections beside it, though a crew takes it to cover all that the device feeds.

Each of these has two worlds that give the same bytes, so no logic can mend it. What is left is to take the safer action unless somebody has chosen otherwise, by name.

## A relay that is not fit for closing

| option | verdict |
| --- | --- |
| Refuse the map | It stops every driver that an earlier release set up, and loses advice and orders, which are sound. |
| Stop only that switch from closing | It is not enough. The harm is in that relay's evidence, and it is a tie elsewhere that closes onto the fault or feeds the crew. |
| Keep the stored mode, and derive another from it | Every reader of the mode would change, and a breaker that had restarted would be on until it heard of the relay. |
| **Put the feeder on advise only** | The switch lowers its own setting, and tells the one above it, up to the breaker. The setting is latched, so it holds whoever is down. |

The price is that a feeder which is upgraded with its old maps drops to advise only, and needs `automation on` once they are mended. It also isolates nothing until it is approved.

The latch alone was not enough. With an unfit tie's controller down and its feeder restarted, nobody knew why the feeder advised, so `automation on` took force and another tie closed.
Each switch now keeps one bit in its memo, and refuses while a member below is unheard. To refuse whenever one is unheard would also stop feeders whose relays are all fit.
`automation off` is still taken, since it closes nothing by itself either.

`accept` names each risk apart. One switch for all would also have accepted whatever a later release adds.

## A new feeder

New latches take their feeder's setting from any switch that remembers it. Only if none does is the feeder new, and it then starts on advise only. So an upgraded feeder and a replaced computer
keep their mode. The lab's switchgear starts with automation on, and never gets here.

## A relay's own hot-line tag

The tag must keep dark all that the device fed, through an outage in which switches below it open, and through their restarts.

| option | verdict |
| --- | --- |
| Read it from the view, and bar all that is normally below | The view is no ground for safety, and the normal layout is not what the device fed. |
| Treat it as a hold | A hold binds only what its own opening darkened. Here any device may open. |
| **Hand it down, as a hot-line tag on each section** | A switch covers a side that it may have fed, if another member covers its other side. The ledgers then block every close, as for any tag. |

"May have fed" is the mark that bars keep already, so an opened switch goes on covering its dark side, and stops once that has another supply. One bit in the memo keeps the cover
through a restart while the switch above is down. The word carries a count of switches, since two of them in a ring could otherwise keep a lifted tag alive between them.

It costs what any tag costs: an operator's close is refused too, and reclosers below stop reclosing. In 600 random runs with such tags no close broke it. Six of them failed because the
tag also blocks the reclosers above it, as it did in 0.5.0, and the checker knows no cause for that. The swarm's profiles don't draw the event yet.

## Guesses in the grid

`provision` refuses them, and `sim` and `run` don't, since guesses are how a study begins. A grid in memory can't tell a `flag_ms` of 0 from none, and making it do so would touch slices and
their digests, so `provision` looks at the file itself.

## The sign of power

The driver took the size of `kw`, so a backup that exported 2,400 kW was taken to be loaded by it. Believing every signed point would have been worse: makers differ on which way is positive,
and a wrong guess hides real load from the ratings. The sign counts only if the map says which way is positive. Export counts as no load, and earns no room.

The same sign shows a wrong `--source-side`. It is checked only as a switch is first started, since later a backward flow is most often a tie's doing, and to stop a driver then would cost a restoration.

## The unit identifier

Modbus prescribes 255 for a direct link, and the default was 1. It stays 1, since every installed driver relies on that, and a wrong unit is found at once. The example unit gives 255. Unit 0, the broadcast, is refused.

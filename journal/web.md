# The map and the report

## The problem

One map has to serve a live page and a file that works offline, at 12,000 switches, on a machine that may have no GPU.
Building the product may need only cargo. `sim` writes a report after every run, up to 1,200,000 controllers.

## Drawing

Three ways to draw 11,391 switches (22,782 half-lines), zooming on every frame. Headless Chromium, 1920 × 1080, no GPU,
mean of 120 frames, two runs each. The two losers were ten-line trials that drew the lines only, and were not committed.

| way | ms a frame |
| --- | --- |
| SVG, one element a line | 76, 78 |
| Canvas, one stroke a line | 45, 46 |
| **Canvas, one path for each style and colour** (symbols and labels too) | **16.9**, the display's own rate |

So the whole map is redrawn on any change, and there is no layer cache or dirty region to get wrong. WebGL was not
tried: nothing was left to gain. Nothing animates while the grid is quiet.

The server sends only switch positions and conditions. Who feeds whom is walked in the page, so the replay and the live
page share all their code, and the slider can jump anywhere by starting again from the normal layout: 10 ms at 11,391
switches. The cost is that the map's loadings leave out losses.

What the screenshots showed to be wrong:

- Colour by source hides most restorations, because most ties join feeders of one substation. A section on a backup is
  now a thick line, with arrows for the direction of feed.
- Labels sat on the one-line diagram's risers. Moving a blocked label sideways put a switch's name under the next
  section, which is worse than no name. Only sections' labels move sideways now.
- On a 4K wall the text grew with the screen and the symbols didn't. The canvas now scales with the text.

## Modules without a bundler

Joining the scripts into one would put every name in one scope and hide what depends on what. A bundler would need
Node.js to build the product, or a committed bundle that can go stale. An import map of `data:` addresses gives real
modules from one file, even at `file://`. It costs a third more bytes of script, and a content policy that must allow
`data:` scripts, so the defence against markup in an id is that the pages only ever make text nodes.

## The report of a huge run

1,198,271 switches and 4,000 faults, from a made-up trace with no view records, release build:

| report | written in | size | opens in | a frame | a seek |
| --- | --- | --- | --- | --- | --- |
| The whole grid | 2.8 s | 178 MB | 10.6 s | 1.8 s | 0.9 s |
| **Affected feeders, up to 20,000 switches** | 0.18 s | 3.4 MB | | | |

To repeat the first row, raise `MOST_SWITCHES` in `crates/web/src/report/excerpt.rs`. Cutting the list of affected
feeders at the limit would give a wrong picture: a restored section shows as dark if its backup is cut. So feeders that
a moved tie joins are kept or dropped together.

## Following a cluster

The page polls ten times a second with a cursor. The server keeps only the newest change of each thing, so its memory is
bounded by the grid and not by the cluster's age. A first load, a reconnection and a routine poll are the same request.
A stream would save up to 100 ms, and would need a second path for catching up and a rule for slow readers.

The token is in the address's fragment and is sent as a header. A cookie was rejected because browsers share cookies
between all ports of a host, so any other server on localhost would be sent it.

## Telling a fault

The first account summed each fault up: what tripped, "opened A and B, and closed C", who was back. It read well on
made-up traces and badly on the first real one, where a second fault lay hidden in the dark island. One fault "closed T8
and T8", and the other "cut off 0 sections". The order of events was the missing fact, so the demo and the report now
give a switching log, a line for each move with its time and its effect.

Real traces showed two more things. Each controller of a dark island refuses separately, so one reason filled the
sequence of events with 25 lines; the pages then showed a feeder's repeated reason once in 3 s. That hid the only
line for most sections, so now a refusal is an echo only for the same section, reason and outage. The CSV keeps them all.
And the `end` of an overlapped cut read "is mended" while the link was still cut. At the full storm's height,
hundreds of hold badges buried the faults on the whole map, so past 50 they wait for a closer zoom.

## Orders and latches

0.3.0's page worked out tags, holds and automation from the orders that were served. It was wrong whenever an order did
part of its work: a refused "automation on" left the page saying "off" while the feeder closed by itself. Polling every
controller for its latches would cost a request a second for each, miss a dead controller's, and do nothing for the report.
So the plant writes a record when a latch changes, and both pages follow those.

Orders went in as scenario events, which have no answer. They now go straight to the controller, as `ask` sends them, so
the outcome shown is that order's own. Only the lab's events, and raising a handle, still go to the lab.

A double click on "Repair" struck a new fault, since the opposite button appeared under the pointer. A button now only
selects. What the order will energize is walked in the page; where the controllers choose, it is an upper bound. The
first bound stopped at live sections, and a screenshot showed it missing two sections further down the feeder that were
dark for want of capacity.

## Long lists

The full storm makes 26,000 lines. With 500 rows in each list and 1,000 events laid out, a step of its replay took 125 ms in
Firefox on a busy machine. With 60 rows and a button for the rest, and no layout for events out of sight, it takes 50 ms.

## Two browsers

Playwright drives only its own patched Firefox; its channel for a stock one failed on Firefox ESR with an unknown command.
Puppeteer drives both of Debian's browsers. Firefox hardly draws a window that is behind another, so waits that depend on
animation frames took 30 s, and the tests poll instead.

## What is still under way

A preview was worked out from the plant as it stood. Two closes in a row showed the gap: the first waited 3 s for a dead controller, the second was between dark sections, and a section
went live that neither preview had named. A repair report had the same gap. The page said "Done" once the lab's fault was gone, though no controller had taken the report, and the line went live 17 s later.

The page could count only its own orders, but another operator's matter as much. So the picture now has them, from the trace: a close, a release or a lift from when a controller takes it until it answers, and a report until the
section is cleared or live. A preview treats each as if it had ended its hold, tag or fault, which keeps it an upper bound. A selection lapses when one appears.

With two feeders on advise only, the controllers went on asking for an approval that had been given. The first guess was that they chose the wrong one of a tie's two breakers. A tie-break there changed nothing, and was taken out.
The search for a reason counted any switch on advise only as unable to open, approved or not.

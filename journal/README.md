# The journal

Each entry is one design decision: the problem, the options with their figures, and what failed. An entry tells of the day that it was written,
and [the manual](../README.md#docs) of today. The testers, studies and reviews that it names are the work of models.
[The bugs](bugs/README.md) of earlier releases are sorted by mechanism.

## The design as a whole

- [The first whole version](first-version.md)
- [The starting design's open trade-offs](trade-offs.md)
- [Cells, slices and depth-first topology: what was read, and what it leaves open](01-cell-topology.md)
- [The grid: one flow, shared slices, short keys](grid.md)
- [One interlock, and one kind of switching order](interlock.md)
- [Keys, and how a lost one is replaced](keys-and-restarts.md)
- [The layout of the code](layout.md)
- [Safe defaults](safe-defaults.md)
- [A design review of 0.7.0, and what came of it](review-of-0.7.0.md)
- [0.7.0, tried as a utility's engineer would](a-utilitys-trial-of-0.7.0.md)

## The round of fixes after 0.8.0

- [Trying to break the shares](trying-to-break-the-shares.md)
- [The field program's build](the-field-programs-build.md)
- [A valid storm on 12,000 processes](a-valid-twelve-thousand.md)
- [Trying to break the quicker driver](trying-to-break-the-quicker-driver.md)
- [Trying to break the syncs](trying-to-break-the-syncs.md)
- [What a late close waits for](what-a-late-close-waits-for.md)
- [Are the tests that changed after 0.8.0 as strict?](second-reading-after-0.8.0.md)
- [Fewer datagrams and wake-ups](fewer-wake-ups.md)
- [Fewer syncs for each move](fewer-syncs.md)
- [A job has no authority of its own](shares-of-a-hold.md)
- [Late restorations behind the ordinary relay](late-restorations-behind-the-relay.md)
- ["Done" waits for every log](done-waits-for-the-logs.md)
- [Switching and restarts on deep feeders](deep-feeders.md)
- [Trying to break the deep rules](trying-to-break-the-deep-rules.md)
- [A quicker CI, with less left to chance](a-quicker-ci.md)
- [A second reading of CI, after 0.8.0](reading-the-comparison-again.md)
- [The speed work after 0.8.0, in the simulator](results-after-0.8.0.md)

## One rule for each family of bugs

- [Open bugs with no test, and where each was seen](open-bugs-with-no-test.md)
- [The gate: every known wrong move, loss and false answer, and how it left](gate.md)
- [Trying to break the second rules, real networks and planned work](trying-to-break-the-second-rules.md)
- [Asking less of a relay](asking-less-of-a-relay.md)
- [A dead breaker stops its substation, and Capacity demands that](a-dead-breaker.md)
- [Stand-ins for silent controllers, which break Holds](stand-ins.md)
- [Showing a poor link before it fails](poor-links.md)
- [Real networks: amperes in the controllers, and phases in the import](real-networks.md)
- [Planned work is one new order and a sheet of old ones](planned-work.md)
- [A swamped radio says so](a-swamped-radio.md)
- [What the gate cost](what-the-gate-cost.md)
- [Line that a person darkened comes back only by an order](held-line.md)
- [What locates a fault](what-locates-a-fault.md)
- [The ordinary relay](the-ordinary-relay.md)
- [Lateness and silence permit nothing, and relief waits for neither](lateness-and-silence.md)
- [An answer says what the order was seen to change](answers-to-orders.md)
- [A reason says only what has a witness](reasons-and-their-witnesses.md)
- [A store is proved current, or it counts as lost](proving-a-store.md)
- [One typed dossier in the driver's store](the-dossier.md)
- [Every changed section is tagged](every-changed-section-is-tagged.md)
- [One signed list of revocations](one-list-of-revocations.md)
- [The record: written down when it happens](the-record.md)
- [Comparing with the last landing](comparing-with-the-last-landing.md)
- [A second reading of the gate's checks](second-reading-of-the-gate.md)
- [Trying to break the gate's rules](trying-to-break-the-gate.md)

## Keeping a line dark

- [Bars and leave](bars-and-leave.md)
- [Dark by default](permits.md)
- [Moves at a wrong time](moves-at-a-wrong-time.md)
- [What a hold covers](holds.md)
- [Holders of tags](holders-of-tags.md)
- [When every copy of a tag is lost](lost-latches.md)

## Finding the fault

- [Verdicts: no close onto a fault, and no healthy section located](verdicts.md)
- [Wrong and late verdicts that were traced, and not fixed](verdicts-that-stay-open.md)
- [Knowing that protection has locked out](reclosing.md)
- [Sensors that err](sensors.md)
- [A sensor that shows nothing proves nothing](absence-is-no-evidence.md)
- [Sensors that die at the worst time, and the reach of a relay's own tag](sensors-that-die-at-the-worst-time.md)
- [What a record of current proves](what-a-record-proves.md)
- [A record belongs to one current](one-record-one-current.md)

## Restoring in time

- [The roofline, and divisors that no controller can move](roofline.md)
- [Where a whole storm's time goes](where-the-time-goes.md)
- [Late restorations, and the wait for an island: prototypes](late-restorations.md)
- [The planner](planner.md)
- [Allowances: when to ask, and what a need holds](allowances.md)
- [Escrow at the fork](escrow.md)
- [Faults that compete for a backup](contests.md)
- [Asks that get in each other's way](crowded-feeders.md)
- [Room on a backup while operators switch](room.md)
- [A grant for each ask](a-grant-for-each-ask.md)
- [The signals that a close waits on, and where each goal of the main job stands](awaited-signals.md)
- [Load above its plan](measured-load.md)
- [Holding export to ratings](export.md)
- [Cold load](cold-load.md)

## A damaged fleet

- [Round a silent controller](detours.md)
- [Waiting for a controller that reboots](waiting-for-reboots.md)
- [Bypassing a dead controller](bypass.md)
- [Changing the grid while it runs](pushing-a-grid.md)
- [Operators' keys, and replacing secrets while the fleet runs](operators-keys.md)
- [Latches that name their line](latches-name-their-line.md)
- [A storm that lasts](storms-that-last.md)

## Relays

- [How a controller reaches its switch and its test bench](switchgear-port.md)
- [Reading the relay's own log](relay-log.md)
- [A log is believed only as far as the points bear it out](a-log-on-trial.md)
- [Wrong moves behind a driver: what was mended, and what polls can't tell](what-polls-cannot-tell.md)
- [Voltage that is no supply, and evidence that proves too much](islands-and-other-wrong-moves.md)
- [A DNP3 stack of our own](dnp3.md)
- [The DNP3 driver](dnp3-driver.md)
- [Settings groups follow the key](settings-groups.md)

## Orders and answers

- [Operators' orders](orders.md)
- [The return to normal](return-to-normal.md)
- [Why a section is dark](refusals.md)
- [Reasons that stay, and answers that are kept](reasons.md)
- [Answers when the line is not as the grid file has it](answers-off-the-model.md)
- [The operations log](operations-log.md)

## The control room

- [Watching a fleet](watching-a-fleet.md)
- [The map and the report](web.md)
- [The SCADA gateway](scada-gateway.md)
- [SCADA events that wait, and changes between polls](events-that-wait.md)
- [SCADA in two protocols](scada-in-two-protocols.md)
- [The sequence of events, and the outage report](sequence-of-events.md)
- [The business case](business-case.md)

## Radios, processors and scale

- [Links: repeats, spare time and batching](links.md)
- [What a storm costs on the air and in wake-ups](link-cost.md)
- [Proving a view fresh after a start](view-freshness.md)
- [The field program's clock, its clients and its limits](field-program.md)
- [What the field program assumed of Linux](field-program-and-its-host.md)
- [Running 12,000 real processes](real-processes.md)
- [The whole storm on one machine: prototypes](twelve-thousand-on-one-machine.md)
- [The whole storm on many machines](the-storm-on-many-machines.md)
- [One lab over many hosts](many-hosts.md)
- [A package for a pole](a-package-for-a-pole.md)

## Utilities' models

- [Importing utilities' models](import.md)
- [What can raise a load or open a path](import-peaks.md)

## Testing

- [What the lab assumes](lab-model.md)
- [The simulator](simulator.md)
- [The keeper in the simulator](keeper-in-the-simulator.md)
- [Judging deadlines from a stream](checker.md)
- [The all-knowing planner](all-knowing-planner.md)
- [Generating a storm that is hard on any grid](generators.md)
- [The swarm](swarm.md)
- [Model-checking the interlock](model-check.md)
- [Checking from outside](audit.md)
- [The outside check of 0.6.0, on bench relays](outside-check-0.6.0.md)
- [The outside check of 0.7.0](outside-check-0.7.0.md)
- [0.7.0 under stress](stress-0.7.0.md)
- [A new user's trial of 0.6.0](new-user-0.6.0.md)
- [The checks: build once, and share the machine](ci.md)
- [Names from an old disk](names-from-an-old-disk.md)
- [A second reading of the tests that changed since 0.5.0](second-reading-of-tests.md)
- [A second reading of ten changes to the checker](second-reading-of-the-reasons.md)
- [A second reading of the checker's rules for holds and tags](second-reading-of-holds-and-tags.md)
- [A second reading of cold load, loans and three broken promises](second-reading-of-cold-load-and-loans.md)
- [A second reading of the tests that changed with the fixes to 0.6.0](second-reading-of-the-fixes.md)
- [A third reading, of the changes that followed](third-reading-of-the-fixes.md)
- [A fourth reading, of the judges' excuses](fourth-reading-of-the-fixes.md)
- [A fifth reading of the changed tests and judges](fifth-reading-of-the-fixes.md)
- [A sixth reading, of the last changes to tests and judges](sixth-reading-of-the-fixes.md)
- [A second reading of the third rules](reading-the-third-rules.md)
- [Trying to break the third rules](trying-to-break-the-third-rules.md)
- [Trying to break the fourth rules](trying-to-break-the-fourth-rules.md)
- [An outside check of planned work](outside-check-of-planned-work.md)
- [The outside check of 0.8.0](outside-check-0.8.0.md)
- [Where the contract and the manual disagreed](where-the-documents-disagreed.md)
- [The bugs that were off the gate](off-the-gate.md)

## Results

- [The study and the benchmark](study-and-benchmark.md)
- [The textbook protocol as a fair rival](textbook.md)
- [Limits and scale of 0.3.0](limits-0.3.0.md)
- [Results of 0.4.0 in full](results-0.4.0.md)
- [The bugs of 0.4.0, and where each went](bugs-of-0.4.0.md)
- [What the fixes of 0.5.0 cost](results-0.5.0.md)
- [Measuring the work after 0.5.0](results-after-0.5.0.md)
- [What became of the bugs of 0.6.0](results-0.7.0.md)
- [Results of 0.8.0](results-0.8.0.md)
- [Checking a whole fleet, with real power cuts](fleet-check.md)
- [A second reading of the judges' changes for 0.6.0](second-reading-0.6.0.md)

//! The wires, the switchgear, its protection and its sensors.

mod circuit;
mod per_end;

pub use circuit::{Circuit, Reach};

use crate::agenda::Agenda;
use crate::chance::{Stream, stream};
use crate::time::millis;
use larkspur_grid::{End, Grid, Kind, Position, Side};
use larkspur_mesh::{Command, Reading, Time};
use larkspur_scenario::{Cause, Ev};
use rand::Rng;
use std::time::Duration;

/// How long fault current lasts before protection opens.
pub const TRIP_AFTER: Duration = Duration::from_millis(80);

/// What the weather and the crews do to the plant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strike {
    Fault { section: usize, present: bool },
    Supply { source: usize, on: bool },
    Handle { switch: usize, down: bool },
    Jam { switch: usize, jammed: bool },
}

/// What the plant has to tell. The driver drains both lists.
#[derive(Clone, Debug, Default)]
pub struct News {
    /// `command` and `position` records, in order.
    pub records: Vec<Ev>,
    /// The switches whose [`Plant::reading`] has changed.
    pub readings: Vec<usize>,
}

/// The [`Circuit`] in time, with its flows. Times are on the driver's clock.
#[derive(Clone)]
pub struct Plant<'g> {
    grid: &'g Grid,
    circuit: Circuit,
    reach: Reach,
    ports: Vec<Port>,
    /// An entry counts only while its port is due at that time.
    agenda: Agenda<usize>,
}

#[derive(Clone)]
struct Port {
    reading: Reading,
    /// Real counters don't start together, so no protocol may compare two switches' counts unaided.
    count_offsets: [u32; 2],
    load_amps: u32,
    watermark: u64,
    lands: Option<Time>,
    trips: Option<Time>,
}

impl<'g> Plant<'g> {
    pub fn new(grid: &'g Grid, seed: u64) -> Plant<'g> {
        let circuit = Circuit::new(grid);
        let mut rng = stream(seed, Stream::Plant, 0);
        let port = |switch| {
            let count_offsets = Side::BOTH.map(|_| {
                let offset = rng.random_range(0..1000);
                if rng.random_ratio(1, 20) { u32::MAX - offset % 4 } else { offset }
            });
            Port {
                reading: circuit.reading(grid, switch),
                count_offsets,
                load_amps: 0,
                watermark: 0,
                lands: None,
                trips: None,
            }
        };
        let ports = (0..grid.switches().len()).map(port).collect();
        let mut plant = Plant { grid, circuit, reach: Reach::new(grid), ports, agenda: Agenda::default() };
        plant.reach.switches.extend(0..grid.switches().len());
        plant.take_stock(Time(0), true, &mut News::default());
        plant
    }

    pub fn reading(&self, switch: usize) -> Reading {
        self.ports[switch].reading
    }

    pub fn circuit(&self) -> &Circuit {
        &self.circuit
    }

    /// A new life of the controller takes over the port, and its count of commands starts again. From here on
    /// the driver drops the commands of earlier lives.
    pub fn attach(&mut self, switch: usize) {
        self.circuit.attach(switch);
        self.ports[switch].reading.commands_taken = 0;
    }

    /// The port's word for the controller's last version. The plant makes no use of it.
    pub fn watermark(&self, switch: usize) -> u64 {
        self.ports[switch].watermark
    }

    pub fn set_watermark(&mut self, switch: usize, version: u64) {
        self.ports[switch].watermark = version;
    }

    pub fn command(&mut self, now: Time, switch: usize, command: Command, news: &mut News) {
        if let Command::Move(to) = command {
            news.records.push(Ev::Command { switch, to });
        }
        if self.circuit.command(self.grid, switch, command, &mut self.reach) {
            let lands = now + millis(self.grid.operate_ms(switch));
            self.ports[switch].lands = Some(lands);
            self.agenda.push(lands, switch);
        }
        self.take_stock(now, false, news);
    }

    pub fn strike(&mut self, now: Time, strike: Strike, news: &mut News) {
        let (circuit, grid, reach) = (&mut self.circuit, self.grid, &mut self.reach);
        match strike {
            Strike::Fault { section, present } => circuit.set_faulted(grid, section, present, reach),
            Strike::Supply { source, on } => circuit.set_supplied(grid, source, on, reach),
            Strike::Jam { switch, jammed } => circuit.set_jammed(switch, jammed),
            Strike::Handle { switch, down: false } => circuit.raise_handle(switch, reach),
            Strike::Handle { switch, down: true } => {
                if circuit.pull_handle(grid, switch, reach) {
                    news.records.push(Ev::Position { switch, to: Position::Open, cause: Cause::Hand });
                }
            }
        }
        self.take_stock(
            now,
            matches!(strike, Strike::Supply { .. } | Strike::Handle { down: true, .. }),
            news,
        );
    }

    /// When [`Plant::advance`] may next have something to do.
    pub fn next_wake(&self) -> Option<Time> {
        self.agenda.next_time()
    }

    /// Lands every move and trip that is due by `now`.
    pub fn advance(&mut self, now: Time, news: &mut News) {
        while let Some((due, switch)) = self.agenda.pop(now) {
            let port = &self.ports[switch];
            let moved = if port.trips == Some(due) {
                self.circuit.trip(self.grid, switch, &mut self.reach).then_some((Position::Open, Cause::Trip))
            } else if port.lands == Some(due) {
                self.circuit.land(self.grid, switch, &mut self.reach).map(|to| (to, Cause::Command))
            } else {
                None
            };
            if let Some((to, cause)) = moved {
                news.records.push(Ev::Position { switch, to, cause });
                self.take_stock(now, true, news);
            }
        }
    }

    /// Brings the ports that the circuit has reached up to date.
    fn take_stock(&mut self, now: Time, flows_changed: bool, news: &mut News) {
        let mut reached = std::mem::take(&mut self.reach.switches);
        reached.sort_unstable();
        reached.dedup();
        if flows_changed {
            self.meter(&reached);
        }
        for switch in reached.drain(..) {
            let port = &mut self.ports[switch];
            if !self.circuit.is_armed(switch) {
                port.trips = None;
            } else if port.trips.is_none() {
                port.trips = Some(now + TRIP_AFTER);
                self.agenda.push(now + TRIP_AFTER, switch);
            }
            let mut reading =
                Reading { load_amps: port.load_amps, ..self.circuit.reading(self.grid, switch) };
            for (side, offset) in reading.sides.iter_mut().zip(port.count_offsets) {
                side.changes = side.changes.wrapping_add(offset);
            }
            if std::mem::replace(&mut port.reading, reading) != reading {
                news.readings.push(switch);
            }
        }
        self.reach.switches = reached;
    }

    /// Solves the trees that `reached` lie in. One that is not radial has no flow, and keeps its last currents.
    fn meter(&mut self, reached: &[usize]) {
        let (grid, circuit) = (self.grid, &self.circuit);
        let conducts =
            |switch| circuit.position(switch) == Position::Closed && circuit.is_live(grid.ends(switch)[0]);
        for &switch in reached {
            if !conducts(switch) {
                self.ports[switch].load_amps = 0;
            } else if grid.switches()[switch].kind == Kind::Breaker
                && grid.ends(switch).iter().any(|end| matches!(end, End::Source(_)))
                && let Ok(flow) = grid.flow(switch, conducts)
            {
                let source = &grid.sources()[flow.source];
                for branch in &flow.branches {
                    let sent_pu = branch.parent.map_or(source.voltage_pu, |up| flow.branches[up].voltage_pu);
                    let kv = source.kv * if flow.collapsed { 1.0 } else { sent_pu };
                    let amps = ((branch.kw.powi(2) + branch.kvar.powi(2)) / 3.0).sqrt() / kv;
                    self.ports[branch.switch].load_amps = amps.round() as u32;
                }
            }
        }
    }
}

//! All that can happen. Controllers are numbered as their switches are.

use crate::Arena;
use larkspur_grid::End;
use larkspur_mesh::Order;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Move {
    /// A controller reads its sensors and acts on all that it has heard.
    Step(usize),
    /// The next signal on a link arrives, after `skip` have been lost or overtaken.
    Hear {
        link: usize,
        skip: usize,
    },
    /// The switchgear takes its controller's next command.
    Take(usize),
    Land(usize),
    Trip(usize),
    /// Every view that is not frozen catches up.
    Gossip,
    /// One view learns one record.
    Learn {
        by: usize,
        of: usize,
    },
    /// Every clock runs on to the next timer.
    Tick,
    /// One controller's clock alone runs on to its next timer.
    Rush(usize),
    Begin(Trouble, Span),
    End(Trouble),
    Event(Event),
}

/// A failure of the equipment that lasts for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Trouble {
    /// It starts again with nothing in memory.
    Down(usize),
    /// It is frozen, with any commands that it has decided on.
    Paused(usize),
    /// It runs on while its commands wait.
    SlowPort(usize),
    SlowMechanism(usize),
    Jammed(usize),
    FrozenView(usize),
    /// The link keeps every signal for later.
    Slow(usize),
    /// The link keeps only the newest.
    Cut(usize),
    /// The receiver takes the sender for silent, although the link works.
    FalseSilence(usize),
}

/// How long the default schedule lets a trouble last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Span {
    Instant,
    /// Until the other controllers have nothing more to say.
    Signals,
    /// Until the switches have stopped moving too.
    Moves,
    /// Until the timers have run out too.
    Timers,
}

/// What the weather and people do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    Fault(usize),
    /// The crew reports it to this controller whenever that is running.
    Repair {
        section: usize,
        told: usize,
    },
    Supply {
        source: usize,
        on: bool,
    },
    PullHandle(usize),
    Order(usize, Order),
}

impl Move {
    pub fn describe(self, arena: &Arena) -> String {
        let id = |switch| arena.switch_id(switch);
        match self {
            Move::Step(by) => format!("{} steps", id(by)),
            Move::Hear { link, skip: 0 } => format!("a signal arrives on {}", link_id(arena, link)),
            Move::Hear { link, skip } => format!("a signal overtakes {skip} on {}", link_id(arena, link)),
            Move::Take(switch) => format!("{} takes a command", id(switch)),
            Move::Land(switch) => format!("{} ends its travel", id(switch)),
            Move::Trip(switch) => format!("{} trips", id(switch)),
            Move::Gossip => "the views catch up".into(),
            Move::Learn { by, of } => format!("{} learns the record of {}", id(by), id(of)),
            Move::Tick => "time passes".into(),
            Move::Rush(by) => format!("the next timer of {} fires", id(by)),
            Move::Begin(trouble, span) => format!("begins: {} (span: {span:?})", trouble.describe(arena)),
            Move::End(trouble) => format!("ends: {}", trouble.describe(arena)),
            Move::Event(event) => event.describe(arena),
        }
    }
}

impl Trouble {
    /// The sections whose controllers it keeps from working together.
    pub fn hinders(self, arena: &Arena) -> impl Iterator<Item = usize> {
        let ends = match self {
            Trouble::Down(by) | Trouble::Paused(by) => Some((by, by)),
            Trouble::Slow(link) | Trouble::Cut(link) | Trouble::FalseSilence(link) => {
                Some((arena.links[link].from, arena.links[link].to))
            }
            _ => None,
        };
        ends.into_iter().flat_map(move |(from, to)| {
            arena
                .sections_at(from)
                .filter(move |&section| arena.sections_at(to).any(|other| other == section))
        })
    }

    fn describe(self, arena: &Arena) -> String {
        let id = |switch| arena.switch_id(switch);
        match self {
            Trouble::Down(by) => format!("{} is down", id(by)),
            Trouble::Paused(by) => format!("{} is paused", id(by)),
            Trouble::SlowPort(by) => format!("the commands of {} wait", id(by)),
            Trouble::SlowMechanism(switch) => format!("{} travels slowly", id(switch)),
            Trouble::Jammed(switch) => format!("{} is jammed", id(switch)),
            Trouble::FrozenView(by) => format!("the view of {} is frozen", id(by)),
            Trouble::Slow(link) => format!("{} is slow", link_id(arena, link)),
            Trouble::Cut(link) => format!("{} is cut", link_id(arena, link)),
            Trouble::FalseSilence(link) => format!("{} seems silent", link_id(arena, link)),
        }
    }
}

impl Event {
    fn describe(self, arena: &Arena) -> String {
        match self {
            Event::Fault(section) => format!("a fault strikes {}", arena.section_id(section)),
            Event::Repair { section, told } => {
                format!("{} is repaired, and {} is told", arena.section_id(section), arena.switch_id(told))
            }
            Event::Supply { source, on } => {
                format!("{} goes {}", arena.grid.end_id(End::Source(source)), if on { "on" } else { "off" })
            }
            Event::PullHandle(switch) => format!("a crew pulls the handle of {}", arena.switch_id(switch)),
            Event::Order(to, Order::HotLine(side, hang)) => {
                let (verb, section) = (if hang { "tag" } else { "untag" }, arena.grid.ends(to)[side]);
                format!("an operator asks {} to {verb} {}", arena.switch_id(to), arena.grid.end_id(section))
            }
            Event::Order(to, order) => format!("an operator asks {} for {order:?}", arena.switch_id(to)),
        }
    }
}

fn link_id(arena: &Arena, link: usize) -> String {
    let link = arena.links[link];
    format!("{}>{}", arena.switch_id(link.from), arena.switch_id(link.to))
}

//! What has to be done before a reason's remedy can work. The reason says that too.

use crate::messages::jam::Jam;
use crate::messages::presumption::Presumption;
use crate::messages::record::State;
use crate::messages::why::{Id, Why};
use crate::situation::Situation;
use larkspur_grid::{EdgeIx, Key, Position, Side, Slice};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct PriorSteps {
    is_handle_down: bool,
    /// For each section of the held switch. These go only with a presumed hold, whose remedy is promised to work.
    is_tagged: [bool; 2],
    /// The first few sections that may be faulted, of those that its close would join.
    to_patrol: [Option<Key>; 4],
    sensor: Sensor,
    /// A switch whose close would end a doubt about a crew, where the named one is silent, or may be unable to close.
    other_feed: Option<Key>,
    /// For a suspected fault: the silent controller that its repair would wait for.
    awaited: Option<Key>,
}

/// A switch closes only from a supply that its own voltage sensor reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Sensor {
    #[default]
    ReadsSupply,
    /// Both sides are dark, where a failed sensor reads as a sound one does.
    Untried,
    Failed,
    /// Both have failed in the dark, and neither is trusted again until it has read voltage.
    BothFailed,
}

impl PriorSteps {
    /// By the held switch's own record. None are known for one in another domain.
    pub fn of(at: &Situation, why: Why) -> PriorSteps {
        if let Some(section) = why.suspect() {
            return PriorSteps { awaited: at.layout().who_holds_up_repair(section), ..PriorSteps::default() };
        }
        let (Why::Held(held) | Why::MayBeHeld(held) | Why::AwaitsClose(held)) = why else {
            return PriorSteps::default();
        };
        let Some(edge) = edge_of(at.slice(), held) else { return PriorSteps::default() };
        let locks = State::locks(Side::A) | State::locks(Side::B);
        let is_locked = at.view.get(edge as EdgeIx).is_some_and(|known| known.detail.state.intersects(locks));
        let is_handle_down = if held == at.name() { at.reading.handle_down } else { is_locked };
        if why == Why::Held(held) {
            return PriorSteps { is_handle_down, ..PriorSteps::default() };
        }
        let layout = at.layout();
        let cells = layout.domain.edges[edge].ends.map(usize::from);
        let mut to_patrol = layout.suspects_joined_by(edge);
        let sensor = match layout.jam_of(edge) {
            Some(Jam::UnreadSupply | Jam::UnreadBehindManual) => Sensor::Failed,
            _ if layout.is_open_and_unsensed(edge) => Sensor::BothFailed,
            _ if cells.iter().all(|&cell| layout.reads_dark(edge, cell)) => Sensor::Untried,
            _ => Sensor::ReadsSupply,
        };
        PriorSteps {
            sensor,
            is_handle_down,
            is_tagged: cells.map(|cell| layout.has_ordered_tag(cell)),
            to_patrol: std::array::from_fn(|_| to_patrol.next()),
            ..PriorSteps::default()
        }
    }

    /// The same, for the dark section on this side.
    pub fn for_section(at: &Situation, side: Side, why: Why) -> PriorSteps {
        let steps = PriorSteps::of(at, why);
        let lacks_only_leave = matches!(why, Why::Silent(_)) && !at.section(side).may_be_restored();
        let needs_another = lacks_only_leave || steps.sensor != Sensor::ReadsSupply;
        let other_feed = needs_another.then(|| at.layout().feed_for_an_order(side)).flatten();
        PriorSteps { other_feed, ..steps }
    }

    /// No order could end the doubt, so there is no remedy to promise.
    pub fn leaves_no_order(self) -> bool {
        self.sensor == Sensor::BothFailed && self.other_feed.is_none()
    }

    pub fn sentences(self, why: Why, slice: &Slice) -> String {
        if let Some(silent) = self.awaited.and_then(|key| Id::in_slice(slice, key)) {
            return format!(" The repair may not count until the controller of {silent} answers.");
        }
        let other_feed = self.other_feed.and_then(|key| Id::in_slice(slice, key));
        if let Why::Silent(_) = why {
            return other_feed
                .map(|feed| {
                    format!(
                        " So nothing shows what darkened the line here.{}",
                        Presumption::of_crew(feed).sentences()
                    )
                })
                .unwrap_or_default();
        }
        let Some(edge) = why.place().and_then(|held| edge_of(slice, held)) else { return String::new() };
        let (edge, mut sentences) = (&slice.domain.edges[edge], String::new());
        // Its `release` and its `close` would both have to carry that line, which a tie may have no room for.
        if matches!(why, Why::MayBeHeld(_)) && edge.normal == Position::Open {
            sentences += &format!(" If {} can't carry that line, close another switch that can.", edge.id);
        }
        if self.is_handle_down {
            sentences += &format!(" {}'s lockout handle is down, and must be raised first.", edge.id);
        }
        sentences += &match self.sensor {
            Sensor::ReadsSupply => String::new(),
            Sensor::Untried => {
                format!(" If {} has a failed voltage sensor, that must be mended first.", edge.id)
            }
            Sensor::Failed | Sensor::BothFailed => {
                format!(" {} has a failed voltage sensor, which must be mended first.", edge.id)
            }
        };
        for side in Side::BOTH {
            let section = &slice.domain.cells[usize::from(edge.ends[side])].id;
            if self.is_tagged[side] {
                sentences += &format!(" Before that, each holder must lift its tag on {section}.");
            }
        }
        for section in self.to_patrol.into_iter().filter_map(|key| Id::in_slice(slice, key?)) {
            sentences += &format!(" Before that, a crew must patrol and report repaired {section}.");
        }
        if let Some(feed) = other_feed {
            sentences += &format!(" Or, once every crew is clear, `close {feed}` may feed this line.");
        }
        sentences
    }
}

fn edge_of(slice: &Slice, switch: Key) -> Option<usize> {
    slice.domain.edges.iter().position(|edge| edge.key == switch)
}

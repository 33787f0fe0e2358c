//! Protections that the latches have lost, or that a change of grid would lose, are latched before the controller starts.
//!
//! Once a section has changed, nobody can tell which part of the old line a tag or a hold was for. So each of its members
//! hangs a tag, whatever stood there. Only a bypass of live line is spared, since its folders ask for each tag that it needs.

use crate::dossier::{Contents, Tagged};
use crate::guards::{Guards, SideGuards};
use crate::holders::Holders;
use crate::keeper::Keeper;
use crate::lines::{Line, Lines};
use crate::mechanism::is_forgotten;
use crate::warden::Found;
use larkspur_grid::{CellKind, Key, Position, Side, Slice};
use larkspur_mesh::{Automation, Command, Contacts, Outage, Protocol, Reading, Stop};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// The section has changed.
    Boundary(Side),
    /// Nobody is left who knows what the latches held for the section.
    Untold(Side),
    Tag(Side),
    Hold,
    /// New latches have found the switch open beside a dark line, which a hold that they never had may have darkened.
    Unexplained,
    Mode(Automation),
    /// Holders' stops.
    Stops(Stop),
    /// Nobody is left who knows which stops the latches held.
    UntoldStops,
    /// A move to there that may yet land.
    Move(Position),
}

#[derive(Clone, Copy)]
pub struct Boundaries {
    /// For each side. None for a source, which takes no tag.
    digests: [Option<[u8; 8]>; 2],
    sections: [Key; 2],
    joined_at: u64,
    tagged_at: [u64; 2],
    /// Those that the latches were about when this life found them.
    latched: Lines,
}

impl Boundaries {
    /// A section that has been given line which none of its switches had bordered counts as having a new boundary.
    pub fn of(slice: &Slice, found @ Found { tagged_at, joined_at, .. }: Found) -> Self {
        let cells = slice.edge().ends.map(|cell| &slice.domain.cells[usize::from(cell)]);
        let tagged_at = cells.map(|cell| tagged_at.get(&cell.id).copied().unwrap_or(0));
        let digests = Side::BOTH.map(|side| {
            let members =
                slice.domain.edges.iter().filter(|edge| edge.ends.contains(&slice.edge().ends[side]));
            let keys: Vec<Key> = members.map(|edge| edge.key).collect();
            let is_source = matches!(cells[side].kind, CellKind::Source { .. });
            (!is_source).then(|| digest(&keys, tagged_at[side]))
        });
        Self {
            digests,
            sections: cells.map(|cell| cell.key),
            joined_at,
            tagged_at,
            latched: Contents::found(slice, found).lines,
        }
    }

    /// What was noted of the section that is now on this side, if it is still the same line.
    pub fn noted(self, side: Side, noted: Option<Guards>) -> Option<SideGuards> {
        noted?.sides.into_iter().find(|old| Some(old.boundary) == self.digests[side])
    }

    /// That noted line is still on one of the sides.
    pub fn has(self, old: &SideGuards) -> bool {
        self.digests.iter().any(|digest| digest.unwrap_or_default() == old.boundary)
    }

    /// Whether the folder asks for a tag there that is not known to have been hung. A section stays listed for good.
    pub fn is_listed(self, side: Side, ids: &[String], noted: Option<Guards>) -> bool {
        // The section may have had another name then.
        let asked = self.tagged_at[side];
        let was_hung = asked > 0 && noted.is_some_and(|noted| noted.tagged_at.contains(&asked));
        !was_hung && ids.iter().any(|id| Key::of(id) == self.sections[side])
    }

    /// For each side, whether a tag there may be from before its boundary changed. Release 0.4.0 left no note.
    pub fn inherited(self, noted: Option<Guards>) -> [bool; 2] {
        Side::BOTH.map(|side| self.noted(side, noted).is_none_or(|old| old.is_inherited))
    }

    pub fn outages(self, noted: Option<Guards>) -> [Option<Outage>; 2] {
        Side::BOTH.map(|side| self.noted(side, noted)?.outage)
    }

    /// For each side, the holders of the tag that is latched, or is about to be. A tag that has none gets unknown
    /// holders at the first step.
    pub fn holders(self, stored: &Contents) -> [Holders; 2] {
        Side::BOTH.map(|side| {
            let mut holders = Holders::default();
            let is_same_line = |old: &Tagged| Some(old.boundary) == self.digests[side];
            let is_namesake = |old: &Tagged| old.section == self.sections[side];
            // Both sides have one boundary where two switches join the same two sections.
            let is_other_sides = |old: &Tagged| {
                old.section == self.sections[side.other()] && Some(old.boundary) == self.digests[side.other()]
            };
            let fitting = stored
                .tags
                .iter()
                .filter(|old| (is_same_line(old) || is_namesake(old)) && !is_other_sides(old));
            let Some(old) = fitting.max_by_key(|old| (is_same_line(old), is_namesake(old))) else {
                return holders;
            };
            // While the switch was out of the grid, the others took its tags over, so their holders may have finished.
            if stored.joined_at >= self.joined_at {
                holders.resume(old.register.clone());
            }
            if stored.joined_at < self.joined_at || !is_same_line(old) {
                holders.doubt();
                holders.follow_force(false, false);
            }
            holders
        })
    }

    /// The dossier that a life begins with, but for its tags and deposits, and the section and boundary of each side.
    pub fn heading(self) -> (Contents, [(Key, [u8; 8]); 2]) {
        let lines = Lines(Side::BOTH.map(|side| {
            let has_older_current =
                self.latched(side).map_or(self.is_new_to_latches(side), |it| it.has_older_current);
            Some(Line::new(self.digests[side]?, has_older_current))
        }));
        let sides = Side::BOTH.map(|side| (self.sections[side], self.digests[side].unwrap_or_default()));
        (Contents { lines, joined_at: self.joined_at, ..Contents::default() }, sides)
    }

    /// What to note now, with no watermark. A section keeps its `last` note while the protocol can't tell.
    pub fn guards<P: Protocol>(self, keeper: &Keeper<P>, reading: &Reading, last: Option<Guards>) -> Guards {
        let side = |side: Side| {
            let was_guarded = self.noted(side, last).is_some_and(|last| last.is_guarded);
            SideGuards {
                boundary: self.digests[side].unwrap_or_default(),
                section: self.sections[side],
                is_guarded: self.digests[side].is_some() && keeper.is_guarded(side).unwrap_or(was_guarded),
                has_tag: P::has_tag(reading.sides[side]),
                is_confirmed: keeper.holders[side].has_been_in_force(),
                is_inherited: keeper.restorer.is_inherited[side],
                outage: keeper.outages[side],
            }
        };
        let sides = Side::BOTH.map(side);
        // Only a line that is guarded has this, so that a storm writes no more notes.
        let cleared_at = |side: Side| {
            let sensed = reading.sides[side];
            let was_noted = last.is_some_and(|last| {
                let mut lines = last.sides.into_iter().zip(last.cleared_at);
                lines.any(|(old, at)| old.boundary == sides[side].boundary && at == Some(sensed.changes))
            });
            let is_cleared = sides[side].is_guarded && (was_noted || keeper.inner.was_fed_cleanly(side));
            (is_cleared && !sensed.voltage_failed).then_some(sensed.changes)
        };
        Guards {
            sides,
            mechanism: keeper.restorer.latched::<P>(reading).mechanism,
            mode: Some(reading.automation).filter(|&mode| is_restrictive(mode)),
            watermark: 0,
            kept: keeper.kept(),
            kept_orders: keeper.kept_orders(),
            claims: keeper.claims(),
            rolls: keeper.holders.each_ref().map(Holders::roll),
            cleared_at: Side::BOTH.map(cleared_at),
            joined_at: self.joined_at,
            tagged_at: self.tagged_at,
            stops: keeper.stops.roll(),
            blockers: keeper.stops.blocker_places(),
            unconfirmed: keeper.holders.each_ref().map(Holders::unconfirmed_places),
        }
    }

    /// Each changed section is tagged once, since its new boundary is then noted and latched.
    pub fn changes(self, slice: &Slice, Found { reading: now, noted, first_tags, .. }: Found) -> Vec<Loss> {
        let is_due = |&side: &Side| {
            if self.digests[side].is_none() || self.latched(side).is_some() {
                return false;
            }
            let is_new_to_note = self.noted(side, noted).is_none();
            let is_asked = is_new_to_note && self.is_listed(side, first_tags, noted);
            let has_changed = self.is_new_to_latches(side) || (is_new_to_note && noted.is_some());
            let is_live_bypass = now.sides[side].live && !slice.retired.is_empty();
            is_asked || (has_changed && !is_live_bypass)
        };
        Side::BOTH.into_iter().filter(is_due).map(Loss::Boundary).collect()
    }

    /// New latches that share no section with anyone have no witness, nor any way to tell that they are the first.
    pub fn alone(self, slice: &Slice, now: &Reading) -> Vec<Loss> {
        let sections = || Side::BOTH.into_iter().filter(|&side| self.digests[side].is_some());
        let has_member = sections().any(|side| slice.neighbours.iter().any(|it| it.shares[side]));
        sections().filter(|_| now.automation == Automation::Unset && !has_member).map(Loss::Untold).collect()
    }

    /// What is latched of the section that is now on this side, if it is still the same line.
    fn latched(self, side: Side) -> Option<Line> {
        self.latched.with(self.digests[side]?)
    }

    pub fn is_new_to_latches(self, side: Side) -> bool {
        self.digests[side].is_some() && self.latched != Lines::default() && self.latched(side).is_none()
    }

    /// A bypass has left the latched line as it was, or joined it whole to others, each of which has a member to speak for it.
    pub fn is_witnessed_merger(self, slice: &Slice, side: Side) -> bool {
        let members = &slice.domain.cells[usize::from(slice.edge().ends[side])].members;
        let key = |member: usize| slice.domain.edges[usize::from(members[member])].key;
        let own = members.iter().position(|&member| member == slice.own).expect("it borders its own section");
        let was_boundary = |half: &[usize], bypassed: Key, tagged_at: u64| {
            let mut keys = Vec::from_iter(half.iter().copied().map(key).chain([bypassed]));
            keys.sort_unstable();
            self.latched.with(digest(&keys, tagged_at)).is_some()
        };
        let halves = slice.joints[side].halves(own).unwrap_or_default();
        let whole = Vec::from_iter(0..members.len());
        slice
            .retired
            .iter()
            .any(|tie| tie.shares[side] && was_boundary(&whole, tie.key, self.tagged_at[side]))
            || halves.iter().any(|half| {
                slice.retired.iter().any(|bypassed| {
                    [0, self.tagged_at[side]].into_iter().any(|at| was_boundary(half, bypassed.key, at))
                })
            })
    }

    /// All but `noted` is what the switchgear holds now.
    pub fn losses(self, noted: Guards, now: &Reading, has_tag: [bool; 2], watermark: u64) -> Vec<Loss> {
        let may_be_old = watermark <= noted.watermark;
        let is_tag_lost = |&side: &Side| {
            !has_tag[side] && self.noted(side, Some(noted)).is_some_and(|old| old.has_tag && may_be_old)
        };
        let mut losses = Vec::from_iter(Side::BOTH.into_iter().filter(is_tag_lost).map(Loss::Tag));
        let is_free = now.hold.is_none() && now.contacts != Contacts::At(Position::Closed);
        if noted.mechanism.is_held() && is_free && may_be_old {
            losses.push(Loss::Hold);
        }
        // A move can end while no controller runs to raise the watermark, so latches as new as the note are believed.
        let is_older = watermark < noted.watermark || now.automation == Automation::Unset;
        let unfinished = noted.mechanism.destination().filter(|&to| is_older && is_forgotten(to, now));
        losses.extend(unfinished.map(Loss::Move));
        losses.extend(
            noted
                .mode
                .filter(|_| may_be_old)
                .and_then(|it| mode_to_relatch(it, now.automation))
                .map(Loss::Mode),
        );
        losses
    }
}

/// It is kept on disks, so it must never change.
fn digest(switches: &[Key], tagged_at: u64) -> [u8; 8] {
    let encoded = postcard::to_stdvec(switches).expect("plain data always encodes");
    let hash = *blake3::hash(&encoded).as_bytes().first_chunk().expect("a hash is longer than a digest");
    // Earlier latches kept only some of the bits, so the revision is spread over them all.
    (u64::from_le_bytes(hash) ^ tagged_at.wrapping_mul(0x9E37_79B9_7F4A_7C15)).to_le_bytes()
}

/// The hold must be there before the controller starts. One that a neighbour hands back later would pass for a hold that
/// darkened nothing, and the line beyond its first section would be restored.
pub fn is_unexplained(reading: &Reading) -> bool {
    let is_new = reading.automation == Automation::Unset;
    let stands_open = reading.contacts == Contacts::At(Position::Open) && !reading.reclosing;
    is_new && stands_open && reading.hold.is_none() && reading.sides.iter().any(|side| !side.live)
}

/// The setting and the stops that lie over it are each taken from the note, if the latches lack them.
fn mode_to_relatch(noted: Automation, latched: Automation) -> Option<Automation> {
    let lacks_setting = !is_restrictive(latched.beneath()) && is_restrictive(noted.beneath());
    let setting = if lacks_setting || latched == Automation::Unset { noted } else { latched };
    Some(setting.under(noted.stop().max(latched.stop()))).filter(|&it| it != latched)
}

pub fn is_restrictive(mode: Automation) -> bool {
    matches!(
        mode,
        Automation::Off
            | Automation::OffUntold(_)
            | Automation::OffWithFleet
            | Automation::AdviseOnly
            | Automation::AdviseUntold(_)
            | Automation::Stopped(..)
    )
}

impl Loss {
    /// The side that gets a tag of unknown holders for it.
    pub(crate) fn inheriting_side(self) -> Option<Side> {
        if let Loss::Boundary(side) | Loss::Untold(side) = self { Some(side) } else { None }
    }

    pub fn commands<P: Protocol>(self, reading: &Reading) -> Vec<Command> {
        match self {
            Loss::Boundary(side) | Loss::Untold(side) | Loss::Tag(side) => {
                P::tag_commands(side, reading.sides[side])
            }
            Loss::Hold => vec![Command::Hold],
            Loss::Unexplained => vec![Command::HoldNewStore],
            Loss::Move(to) => vec![Command::AwaitMove(to)],
            Loss::Mode(mode) => vec![Command::SetAutomation(mode)],
            Loss::Stops(stop) => vec![Command::SetAutomation(reading.automation.under(Some(stop)))],
            Loss::UntoldStops => Loss::Stops(Stop::Reclosing).commands::<P>(reading),
        }
    }

    pub fn warning(self, slice: &Slice) -> String {
        let section = |side: Side| &slice.domain.cells[usize::from(slice.edge().ends[side])].id;
        let again = |what: &str| {
            format!("the switchgear's latches are old or new, and lacked {what}; it is set again")
        };
        match self {
            Loss::Boundary(side) => format!(
                "the switches or pieces of {0:?} have changed, so a tag now hangs on it. \
                 Untag {0:?} with --unknown-holders once it may be energized",
                section(side)
            ),
            Loss::Untold(side) => format!(
                "no controller is left that knows whether a tag or a hold stood on {0:?}, so a tag now hangs on it. Nor \
                 can any tell whether this switch had been told to move, or had a later folder. Untag {0:?} with \
                 --unknown-holders once the switch is at rest, the fleet has been pushed, any holder's stop has been set again, \
                 and it may be energized",
                section(side)
            ),
            Loss::Tag(side) => again(&format!("the tag on {:?}", section(side))),
            Loss::Hold => again("its hold"),
            Loss::Unexplained => {
                "the switchgear's latches are new, and the switch is open beside a dark line, so it is now \
                 held. It can't tell whether it had been told to close. Release it once it is at rest, and that line may be \
                 energized"
                    .into()
            }
            Loss::Move(Position::Open) => again("an open that may yet land"),
            Loss::Move(Position::Closed) => again("a close that may yet land"),
            Loss::Mode(_) => again("its automation setting"),
            Loss::Stops(_) => again("a holder's stop"),
            Loss::UntoldStops => format!(
                "no controller is left that knows whether a holder had stopped this feeder, so it now has a stop of unknown \
                 holders, which blocks reclosing. Have each holder set theirs again, and then give `automation on {} \
                 --unknown-holders`",
                slice.edge().id
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Mechanism;

    const BLANK: Reading = Reading::resting(Contacts::At(Position::Open), true);

    fn boundaries(digests: [u8; 2], names: [&str; 2]) -> Boundaries {
        Boundaries {
            digests: digests.map(|it| Some([it; 8])),
            sections: names.map(Key::of),
            joined_at: 0,
            tagged_at: [0; 2],
            latched: Lines::default(),
        }
    }

    fn noted(is_guarded: bool, has_tag: bool) -> Guards {
        let free = SideGuards {
            boundary: [1; 8],
            section: Key::of("a"),
            is_guarded: false,
            has_tag: false,
            is_confirmed: false,
            is_inherited: false,
            outage: None,
        };
        let other = SideGuards { boundary: [2; 8], section: Key::of("b"), is_guarded, has_tag, ..free };
        Guards {
            sides: [free, other],
            mechanism: Mechanism::Free,
            mode: None,
            watermark: 100,
            kept: Default::default(),
            kept_orders: Default::default(),
            claims: Default::default(),
            rolls: Default::default(),
            cleared_at: [None; 2],
            joined_at: 0,
            unconfirmed: [0; 2],
            tagged_at: [0; 2],
            stops: Default::default(),
            blockers: 0,
        }
    }

    #[test]
    fn a_noted_tag_follows_its_section_when_the_ends_are_swapped() {
        let losses = |noted| boundaries([2, 1], ["b", "a"]).losses(noted, &BLANK, [false; 2], 100);
        assert_eq!(losses(noted(true, true)), [Loss::Tag(Side::A)]);
        assert_eq!(losses(noted(true, false)), []);
    }

    #[test]
    fn a_close_that_was_ended_while_the_controller_was_down_stays_ended() {
        let note = Guards { mechanism: Mechanism::MayYetClose, ..noted(false, false) };
        let losses =
            |now, watermark| boundaries([1, 2], ["a", "b"]).losses(note, &now, [false; 2], watermark);
        assert_eq!(losses(BLANK, 100), []);
        assert_eq!(losses(Reading { handle_down: true, ..BLANK }, 98), []);
        assert_eq!(losses(BLANK, 98), [Loss::Move(Position::Closed)]);
        assert_eq!(
            losses(Reading { automation: Automation::Unset, ..BLANK }, 100),
            [Loss::Move(Position::Closed)]
        );
    }

    #[test]
    fn latches_are_believed_only_if_they_are_newer_than_the_note() {
        let all = Guards { mechanism: Mechanism::Held, mode: Some(Automation::Off), ..noted(true, true) };
        let losses = |watermark| boundaries([1, 2], ["a", "b"]).losses(all, &BLANK, [false; 2], watermark);
        assert_eq!(losses(102), []);
        for old in [0, 98, 100] {
            assert_eq!(losses(old), [Loss::Tag(Side::B), Loss::Hold, Loss::Mode(Automation::Off)]);
        }
    }
}

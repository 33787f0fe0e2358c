//! What the view shows to be in the way of feeding a section.

use super::backups::Backups;
use super::layout::Layout;
use super::loading::Loading;
use super::region::Region;
use super::routes::{self, Clear};
use crate::messages::jam::Jam;
use crate::messages::record::{Account, Beyond, Mark, State};
use crate::messages::why::Why;
use larkspur_grid::walk::{Visit, is_section, side_at, walk};
use larkspur_grid::{CellKind, Edge, Key, Phases, Side};
use larkspur_interlock::Shortfall;

impl Layout<'_> {
    fn cell_on(&self, side: Side) -> usize {
        self.domain.edges[self.own].ends[side].into()
    }

    /// What keeps the section on this side dark, and over how many ties word of that has come.
    pub fn diagnose(&self, side: Side, clear: Clear) -> (Why, u8) {
        let barred = vec![false; self.domain.cells.len()];
        let found = routes::best(self, self.cell_on(side), Phases::NONE, &barred, clear);
        (found.why, found.ties)
    }

    /// As a tie: what the feeder on this side has to offer the dark section on the other, whose domain can't see it.
    pub fn look_beyond(&self, side: Side, is_live: bool) -> Beyond {
        let [far, near] = [side, side.other()].map(|side| self.cell_on(side));
        let backups = Backups::new(self, near);
        if is_live {
            // The askers may see only the end of this supply, and so not how far it sags.
            let inlet = Visit { cell: near, edge: self.own, from: Some(far) };
            let sags = match backups.stop(&[(inlet, self.load(near))], None) {
                Some(Why::BackupShort { via, lack: lack @ Shortfall::Voltage, .. }) => {
                    Why::ShortThrough(via, lack)
                }
                _ => Why::Working,
            };
            return Beyond {
                phases: backups.live.phases(far),
                ..Beyond::near(self.ban_in(far).unwrap_or(sags))
            };
        }
        let feeder_of = |cell: usize| match self.domain.cells[cell].kind {
            CellKind::Section { feeder, .. } => Some(feeder),
            _ => None,
        };
        // Those who ask can see these for themselves.
        let mut askers = vec![false; self.domain.cells.len()];
        let start = Visit { cell: near, edge: self.own, from: None };
        walk(self.domain, start, &mut askers, |_, Visit { cell, .. }| {
            feeder_of(cell) == feeder_of(near) && !backups.is_live(cell) && !self.is_faulted(cell)
        });
        let CellKind::Section { phases, .. } = self.domain.cells[near].kind else {
            return Beyond::near(Why::Working);
        };
        let found = routes::best(self, far, phases, &askers, Clear::Any);
        // The figure is that section's own.
        Beyond { why: found.why.without_figure(), ..found }
    }

    pub(super) fn account(&self, edge: usize, cell: usize) -> Account {
        self.details[edge].accounts[side_at(&self.domain.edges[edge], cell)].unwrap_or_default()
    }

    pub fn is_open_and_unsensed(&self, edge: usize) -> bool {
        self.details[edge].accounts.into_iter().flatten().any(|account| account.is_unsensed)
    }

    pub fn jam_of(&self, edge: usize) -> Option<Jam> {
        self.details[edge].accounts[Side::A]?.jam
    }

    pub(super) fn is_outside(&self, cell: usize) -> bool {
        self.domain.cells[cell].kind == CellKind::Outside
    }

    fn marker(&self, cell: usize, mark: Mark) -> Option<usize> {
        self.members(cell).find(|&edge| self.mark_by(edge, cell) == mark)
    }

    pub(super) fn is_faulted(&self, cell: usize) -> bool {
        self.marker(cell, Mark::Faulted).is_some()
            && !self.members(cell).any(|edge| self.account(edge, cell).repaired)
    }

    /// For a section that counts as faulted. Only one member may know why it is no more than a suspect.
    pub(super) fn why_no_path_through(&self, cell: usize) -> Why {
        let key = self.domain.cells[cell].key;
        let only_suspects =
            |edge: usize| self.mark_by(edge, cell) == Mark::Faulted && self.account(edge, cell).suspected;
        if self.members(cell).any(only_suspects) {
            Why::PastSuspect(key)
        } else {
            Why::NoPath { fault: Some(key) }
        }
    }

    /// Why this section may be faulted, if no member has located a fault in it.
    pub fn doubt_about(&self, section: Key) -> Option<Why> {
        let cell = self.domain.cells.iter().position(|cell| cell.key == section)?;
        if self.is_faulted(cell) {
            return matches!(self.why_no_path_through(cell), Why::PastSuspect(_))
                .then_some(Why::Suspected(section));
        }
        let mut bars = self.members(cell).filter_map(|edge| self.account(edge, cell).bar);
        bars.find(|why| why.is_doubt())
    }

    /// Behind a hold it is not isolated, so only a member's account shows that it may be faulted.
    pub(super) fn is_suspect_behind_hold(&self, cell: usize) -> bool {
        let suspects =
            |edge: usize| self.mark_by(edge, cell) != Mark::Faulted && self.account(edge, cell).suspected;
        self.members(cell).any(suspects) && self.silence_in(cell).is_none()
    }

    /// A repair is not taken until the switches just beyond the section have reported. One of those that doesn't answer.
    pub fn who_holds_up_repair(&self, section: Key) -> Option<Key> {
        let cell = self.domain.cells.iter().position(|cell| cell.key == section)?;
        let closed = self.members(cell).filter(|&edge| self.closed[edge]);
        closed.filter_map(|edge| self.silence_in(self.across(edge, cell))).find_map(Why::place)
    }

    /// An open switch with supply, which an operator could close onto the island on this side.
    pub fn feed_for_an_order(&self, side: Side) -> Option<Key> {
        let can_feed = |edge: usize, cell: usize| {
            let has_supply = self.reads_dark(edge, cell) && !self.reads_dark(edge, self.across(edge, cell));
            !self.closed[edge]
                && has_supply
                && !self.has(edge, State::HELD | State::JAMMED | State::PANEL_TAG)
        };
        let cells = self.whole_island(side);
        if cells.iter().any(|&cell| self.silence_in(cell).is_some() || self.needs_patrol(cell)) {
            return None;
        }
        let feed = cells.iter().find_map(|&cell| self.members(cell).find(|&edge| can_feed(edge, cell)))?;
        Some(self.domain.edges[feed].key)
    }

    /// The sections that need a patrol in the dark islands on either side of this open switch.
    pub fn suspects_joined_by(&self, edge: usize) -> impl Iterator<Item = Key> {
        let mut seen = vec![false; self.domain.cells.len()];
        let dark_ends = self.domain.edges[edge]
            .ends
            .map(usize::from)
            .into_iter()
            .filter(|&cell| is_section(&self.domain.cells[cell]) && self.reads_dark(edge, cell));
        let islands = dark_ends.flat_map(|cell| {
            walk(self.domain, Visit { cell, edge, from: None }, &mut seen, |_, next| self.closed[next.edge])
        });
        let suspects = islands
            .filter(|visit| self.needs_patrol(visit.cell))
            .map(|visit| self.domain.cells[visit.cell].key);
        Vec::from_iter(suspects).into_iter()
    }

    /// The nearest section in doubt that its own close would join, unless a fault has been located in any of them.
    pub fn doubt_beyond(&self) -> Option<Why> {
        let is_located = |&section: &Key| {
            let cell = self.domain.cells.iter().position(|cell| cell.key == section);
            cell.is_some_and(|cell| self.is_faulted(cell)) && self.doubt_about(section).is_none()
        };
        let suspects = Vec::from_iter(self.suspects_joined_by(self.own));
        suspects.first().filter(|_| !suspects.iter().any(is_located)).map(|&section| Why::Uncleared(section))
    }

    /// No close may touch it until it is reported repaired.
    pub fn needs_patrol(&self, cell: usize) -> bool {
        self.is_faulted(cell)
            || self.members(cell).any(|edge| self.account(edge, cell).suspected)
            || self.doubt_about(self.domain.cells[cell].key).is_some()
    }

    /// Of two members that are cut apart each gives the other up, and this controller is not the one to blame.
    pub(super) fn silence_in(&self, cell: usize) -> Option<Why> {
        let is_member = self.members(cell).any(|edge| edge == self.own);
        let is_apart = |edge: usize| {
            self.lost_touch(cell, edge, self.own).is_some_and(|it| !self.is_only_out_of_step(it))
        };
        let is_silent = |edge: usize| self.unheard[edge] || (is_member && is_apart(edge));
        let others =
            || self.members(cell).filter(|&edge| edge != self.own && is_section(&self.domain.cells[cell]));
        let silent = others()
            .find(|&edge| self.is_given_up(cell, edge))
            .or_else(|| others().find(|&edge| is_silent(edge)));
        let missing = || {
            let mut missing = self.members(cell).filter_map(|edge| self.account(edge, cell).missing);
            missing.find(|&key| key != self.domain.edges[self.own].key)
        };
        silent.map(|edge| self.domain.edges[edge].key).or_else(missing).map(Why::Silent)
    }

    /// It says that its relay doesn't answer.
    pub fn has_old_reading(&self, edge: usize) -> bool {
        let mut accounts = self.details[edge].accounts.into_iter().flatten();
        accounts.any(|account| account.missing == Some(self.domain.edges[edge].key))
    }

    /// A member that is only out of step still passes records on.
    pub(super) fn passes_word(&self, cell: usize) -> bool {
        let answers = |edge: usize| {
            !self.unheard[edge]
                && self.account(edge, cell).missing.is_none()
                && (!self.is_given_up(cell, edge) || self.is_only_out_of_step(edge))
        };
        self.silence_in(cell).is_none() || self.members(cell).all(answers)
    }

    pub fn has_ordered_tag(&self, cell: usize) -> bool {
        let is_tagged = |edge| self.has(edge, State::tags(side_at(&self.domain.edges[edge], cell)));
        self.members(cell).any(is_tagged) && self.why_tag_on(cell) == Why::Tagged(self.domain.cells[cell].key)
    }

    /// A tag that an order hung is lifted at its section, and a relay's own at that relay.
    pub fn why_tag_on(&self, cell: usize) -> Why {
        let tags = |edge: &usize| self.has(*edge, State::tags(side_at(&self.domain.edges[*edge], cell)));
        let is_relays = |edge: usize| self.has(edge, State::COVERS);
        if !self.members(cell).filter(tags).any(is_relays) {
            return Why::Tagged(self.domain.cells[cell].key);
        }
        // It goes up through the switches that hand the tag on.
        let (mut cells, mut next) = (vec![cell], 0);
        // If the relay's switch has left the grid, the tag that the next switch then hung above itself stands for it.
        let mut heir = None;
        while let Some(&cell) = cells.get(next) {
            next += 1;
            for edge in self.members(cell) {
                let Edge { key, ends, .. } = &self.domain.edges[edge];
                let side = side_at(&self.domain.edges[edge], cell);
                let above = usize::from(ends[side.other()]);
                let covers = self.has(edge, State::COVERS) && self.has(edge, State::tags(side));
                if covers && self.has(edge, State::PANEL_TAG) {
                    // It may have been lifted since a controller on the way fell silent.
                    return cells
                        .iter()
                        .find_map(|&cell| self.silence_in(cell))
                        .unwrap_or(Why::RelayTag(*key));
                } else if covers && !cells.contains(&above) {
                    cells.push(above);
                    let is_tagged_above = self.has(edge, State::tags(side.other()));
                    heir = heir.or(is_tagged_above.then_some(self.domain.cells[above].key));
                }
            }
        }
        heir.map_or(Why::Working, Why::Tagged)
    }

    /// A hot-line tag or automation off, which bars every close at the section.
    pub(super) fn ban_in(&self, cell: usize) -> Option<Why> {
        let CellKind::Section { feeder, .. } = self.domain.cells[cell].kind else { return None };
        let breaker = &self.domain.edges[usize::from(self.domain.feeders[usize::from(feeder)])];
        let off =
            self.normal_feeders[cell].map(usize::from).filter(|&edge| self.has(edge, State::AUTOMATION_OFF));
        (self.marker(cell, Mark::Tagged).map(|_| self.why_tag_on(cell))).or(
            off.map(|edge| self.who_hides_setting(cell).unwrap_or(self.why_not_automatic(edge, breaker.key)))
        )
    }

    /// From this section to its source, in the normal layout.
    fn way_home(&self, cell: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(cell), |&cell| Some(self.across(self.normal_feeders[cell]?.into(), cell)))
    }

    /// A doubt about a crew that keeps the section on this side from its normal supply.
    pub fn presumed_bar_on_way_home(&self, side: Side) -> Option<Why> {
        // A switch with supply tells no account of its dark side, since no route needs one.
        let awaits_close = |cell: usize| {
            let feed = usize::from(self.normal_feeders[cell]?);
            let has_supply = !self.closed[feed] && !self.reads_dark(feed, self.across(feed, cell));
            (has_supply && self.mark_by(feed, cell) == Mark::Barred)
                .then(|| Why::AwaitsClose(self.domain.edges[feed].key))
        };
        let stop = self
            .way_home(self.cell_on(side))
            .find_map(|cell| self.stop_in(cell).or_else(|| awaits_close(cell)));
        stop.filter(|why| why.is_presumed_bar())
    }

    /// The hold furthest up the normal supply of this side, if that way is otherwise sound. It is in the way whoever
    /// darkened the line.
    pub fn hold_on_way_home(&self, side: Side) -> Option<Key> {
        let way = || self.way_home(self.cell_on(side));
        let feeds = || way().filter_map(|cell| Some((usize::from(self.normal_feeders[cell]?), cell)));
        let (breaker, head) = feeds().last()?;
        let is_sound = !self.reads_dark(breaker, self.across(breaker, head))
            && feeds().all(|(_, cell)| !self.needs_patrol(cell) && self.silence_in(cell).is_none());
        let (held, _) = feeds().filter(|&(edge, _)| is_sound && self.has(edge, State::HELD)).last()?;
        Some(self.domain.edges[held].key)
    }

    /// Each switch copies its automation setting from the one above, so one that is on may be stuck behind a silence.
    fn who_hides_setting(&self, cell: usize) -> Option<Why> {
        let feed = |cell: usize| self.normal_feeders[cell].map(usize::from);
        let way_up = || self.way_home(cell);
        let is_on_above = way_up()
            .filter_map(feed)
            .any(|edge| !self.has(edge, State::AUTOMATION_OFF) && !self.unheard[edge]);
        way_up().find_map(|cell| self.silence_in(cell)).filter(|_| is_on_above)
    }

    /// What stops every route through a dark section, apart from a fault.
    pub(super) fn stop_in(&self, cell: usize) -> Option<Why> {
        // A member only passes word on, so the record of the place that it names counts for more.
        let bars = || {
            self.members(cell)
                .filter_map(|edge| self.account(edge, cell).bar)
                .filter(|&why| !self.disproves(why))
        };
        let held = || {
            let held = self.domain.edges[self.marker(cell, Mark::Held)?].key;
            Some(
                bars()
                    .find(|why| [Why::MayBeHeld(held), Why::Jammed(held)].contains(why))
                    .unwrap_or(Why::Held(held)),
            )
        };
        (self
            .silence_in(cell)
            .or_else(|| bars().find(|why| why.is_doubt() || matches!(why, Why::PastSuspect(_)))))
        .or_else(held)
        .or_else(|| self.ban_in(cell))
        .or_else(|| bars().next())
        .or_else(|| {
            self.members(cell).find_map(|edge| self.account(edge, cell).unrecorded_jam).map(Why::Jammed)
        })
    }

    /// What keeps the switches of a dark section from being set so that `feed` feeds it, and it feeds only `onward`.
    pub(super) fn stop_at(&self, cell: usize, feed: usize, onward: Option<usize>) -> Option<Why> {
        let name = |edge: usize| self.domain.edges[edge].key;
        let must_move = |edge: usize| self.closed[edge] != (edge == feed || Some(edge) == onward);
        let stuck = |state| self.members(cell).find(|&edge| must_move(edge) && self.has(edge, state));
        (self.has(feed, State::HELD).then(|| Why::Held(name(feed))))
            .or_else(|| {
                (!self.closed[feed] && self.has(feed, State::PANEL_TAG)).then(|| Why::RelayTag(name(feed)))
            })
            .or_else(|| stuck(State::UNADVISED).map(|edge| self.why_automation_off(edge)))
            .or_else(|| {
                stuck(State::ADVISES)
                    .filter(|&edge| self.closed[edge] && self.has(edge, State::AUTOMATION_OFF))
                    .map(|edge| self.why_automation_off(edge))
            })
            .or_else(|| {
                // A tie that may not open, and joins the section to one that may not be fed.
                let is_in_the_way = |&edge: &usize| {
                    self.closed[edge]
                        && must_move(edge)
                        && self.domain.edges[edge].feeders.len() > 1
                        && self.has(edge, State::AUTOMATION_OFF)
                        && !self.has(edge, State::MAY_CUT)
                };
                self.members(cell).find(is_in_the_way).map(|edge| self.why_automation_off(edge))
            })
            .or_else(|| stuck(State::JAMMED).map(|edge| Why::Jammed(name(edge))))
            .or_else(|| {
                // An overdue open may land at any moment, so it stops even a route that leaves it closed.
                let gives_up = |&edge: &usize| {
                    self.mark_by(edge, cell) == Mark::Unreachable
                        && self.has(edge, State::JAMMED | State::OPENING)
                };
                let overdue = self.marker(cell, Mark::Jammed).and(self.members(cell).find(gives_up));
                // So does an overdue close, whose load no cut can keep off the route.
                let is_closing =
                    |&edge: &usize| !self.closed[edge] && self.jam_of(edge).is_some_and(Jam::is_overdue);
                overdue.or(self.members(cell).find(is_closing)).map(|edge| Why::Jammed(name(edge)))
            })
    }

    /// The sections that closed switches join to this side of the own switch.
    pub(super) fn island(&self, side: Side) -> Vec<Visit> {
        let start = Visit { cell: self.cell_on(side), edge: self.own, from: None };
        let enters = |_, next: Visit| self.closed[next.edge] && next.edge != self.own;
        walk(self.domain, start, &mut vec![false; self.domain.cells.len()], enters)
    }

    /// The same, and those beyond the own switch if that is closed.
    fn whole_island(&self, side: Side) -> Vec<usize> {
        let across_own = if self.closed[self.own] { self.island(side.other()) } else { Vec::new() };
        self.island(side).into_iter().chain(across_own).map(|visit| visit.cell).collect()
    }

    /// The tag, or else the hold, that the view shows in the island on this side of the own switch.
    pub fn why_blocked(&self, side: Side, is_tagged: bool) -> Why {
        let island = self.island(side);
        let marks: &[Mark] = if is_tagged { &[Mark::Tagged] } else { &[Mark::Held, Mark::Barred] };
        let is_marked = |visit: &&Visit| marks.iter().any(|&mark| self.marker(visit.cell, mark).is_some());
        let why = |&Visit { cell, .. }: &Visit| match is_tagged {
            true => self.silence_in(cell).or(Some(self.why_tag_on(cell))),
            false => self.in_the_way(cell),
        };
        island.iter().filter(is_marked).find_map(why).unwrap_or(Why::Working)
    }

    /// A switch of the island on this side that shows as jammed, or whose move is overdue.
    pub fn jam_in_island(&self, side: Side) -> Option<Why> {
        let mut members = self.island(side).into_iter().flat_map(|visit| self.members(visit.cell));
        members.find(|&edge| self.has(edge, State::JAMMED)).map(|edge| self.why_stuck(edge))
    }

    /// A closed switch of the island on this side that was told to open, and has not. No close goes ahead beside that.
    pub fn awaited_opening(&self, side: Side) -> Option<Why> {
        let mut members = self.island(side).into_iter().flat_map(|visit| self.members(visit.cell));
        let is_awaited = |&edge: &usize| {
            self.closed[edge]
                && self.jam_of(edge).is_some_and(|jam| jam == Jam::DidNotMove || jam.is_overdue())
        };
        members.find(is_awaited).map(|edge| self.why_stuck(edge))
    }

    /// A switch of the island on this side has closed in the dark, and bars line that nothing has freed. It can't be closed
    /// again, so the switch to name is one that could feed the island.
    pub fn bar_within_island(&self, side: Side) -> Option<Why> {
        let bars = |edge: usize, cell: usize| {
            self.closed[edge]
                && self.mark_by(edge, cell) == Mark::Barred
                && self.account(edge, cell).bar.is_none()
        };
        let mut cells = self.whole_island(side).into_iter();
        let is_barred = cells.any(|cell| self.members(cell).any(|edge| bars(edge, cell)));
        is_barred.then(|| self.feed_for_an_order(side)).flatten().map(Why::AwaitsClose)
    }

    /// What keeps an operator's order from energizing a section.
    fn in_the_way(&self, cell: usize) -> Option<Why> {
        let fault = self.is_faulted(cell).then_some(Why::NearFault(self.domain.cells[cell].key));
        fault.or_else(|| self.stop_in(cell))
    }
}

/// Why a plan leaves part of its island out, by the first way that suits the goal and that it didn't take.
pub fn why_left_out(region: &Region, loading: &Loading) -> Why {
    let layout = region.layout;
    let left_out =
        region.cells.iter().map(|visit| visit.cell).filter(|&cell| loading.feeder_of(cell).is_none());
    let ways = left_out.flat_map(|cell| {
        layout.members(cell).map(move |edge| Visit { cell, edge, from: Some(layout.across(edge, cell)) })
    });
    let is_supplied =
        |from: usize| loading.feeder_of(from).is_some() || !is_section(&layout.domain.cells[from]);
    let mut ways = ways
        .filter(|way| way.edge != layout.own && way.from.is_some_and(is_supplied) && region.suits_goal(*way));
    let why = ways.find_map(|way @ Visit { cell, edge, .. }| {
        let short = || loading.shortfall(&[(way, region.loads[cell])], u32::MAX);
        (layout.in_the_way(cell).or_else(|| region.obstacle(edge, cell)))
            .or_else(|| layout.in_the_way(layout.across(edge, cell)))
            .or_else(|| short().map(|(at, lack)| Why::Short(at, lack)))
    });
    why.unwrap_or(Why::Working)
}

//! The sheet that puts sections back in service.
//!
//! It ends only holds round its own sections that were set for that work, and none beside line that is still tagged,
//! faulted or switched off by another hold.

use super::HoldOrigin;
use super::fit::{Margin, Trial};
use super::layout::{Feeds, LiveLayout};
use super::moves::Move;
use super::sheet::{Action, Draft, Sheet};
use crate::inquiry::TagRow;
use larkspur_grid::{End, Label};
use std::collections::BTreeSet;

struct Plan<'g> {
    draft: Draft<'g>,
    /// The sections that no tag hangs on once the holder's are lifted.
    free: BTreeSet<usize>,
    /// Those of them that were dark under the holder's tag.
    worked_on: BTreeSet<usize>,
    /// The switches round them, but for those that somebody else may have held.
    own: BTreeSet<usize>,
}

pub(super) fn plan(layout: &LiveLayout, sections: &[usize], holder: Label, repaired: bool) -> Sheet {
    let [free, worked_on, own] = Default::default();
    let mut plan = Plan { draft: Draft::new(layout), free, worked_on, own };
    sections.iter().for_each(|&section| plan.lift(section, holder, repaired));
    if plan.free.is_empty()
        && !plan.draft.sheet.steps.iter().any(|it| matches!(it.action, Action::Untag { .. }))
    {
        let obstacle = format!("{:?} has no tag there, so there is nothing to lift.", holder.as_str());
        plan.draft.sheet.obstacles.push(obstacle);
    }
    let feeds = layout.feeds();
    plan.worked_on.retain(|&section| !feeds.has(section));
    let round_free = BTreeSet::from_iter(plan.free.iter().flat_map(|&section| layout.boundary(section)));
    let (own, anothers): (BTreeSet<_>, _) = round_free.iter().partition(|&&switch| plan.may_end_hold(switch));
    plan.own = own;
    let switches = BTreeSet::from_iter(sections.iter().flat_map(|&section| layout.boundary(section)));
    for switch in switches {
        let (facts, id) = (layout.switch(switch), layout.switch_id(switch));
        if !facts.heard || facts.moving {
            plan.draft.sheet.obstacles.extend(layout.why_immovable(switch));
        } else if facts.handle_down && round_free.contains(&switch) && !plan.borders_barred_line(switch) {
            plan.draft
                .sheet
                .obstacles
                .push(format!("The lockout handle of {id} is down, and must be raised first."));
        }
    }
    if plan.draft.sheet.obstacles.is_empty() {
        // Load that goes home may leave room for a section that could not be fed before.
        while plan.feed_one() || plan.end_one_hold() || plan.send_one_home() {}
        plan.tell_what_stays_dark();
        anothers.into_iter().for_each(|switch| plan.tell_of_anothers_hold(switch));
        plan.tell_what_stays_off_normal();
    }
    plan.draft.finish(&BTreeSet::new())
}

impl Plan<'_> {
    /// A repair is reported first, while the tag still keeps the section dark.
    fn lift(&mut self, section: usize, holder: Label, repaired: bool) {
        let id = self.draft.layout.section_id(section);
        let facts = self.draft.layout.section_mut(section);
        let had_tag = facts.tags.extract_if(.., |tag| tag.holder == Some(holder)).count() > 0;
        let (was_faulted, others) = (facts.faulted, facts.tags.clone());
        facts.faulted &= !repaired;
        if was_faulted && repaired {
            self.draft.add(Action::Repaired { section: id.into() });
        }
        if had_tag {
            self.draft.add(Action::Untag { section: id.into(), holder });
        }
        let sheet = &mut self.draft.sheet;
        if !others.is_empty() {
            sheet.stays_tagged.push(id.into());
            sheet
                .notes
                .push(format!("{id} stays as it is, since it is still tagged by {}.", TagRow::list(&others)));
        } else if was_faulted && !repaired {
            sheet.obstacles.push(format!(
                "{id} is faulted or suspected. Give --repaired if it has been repaired, or `untag` to lift only the tag."
            ));
        } else {
            sheet.notes.extend((!had_tag).then(|| format!("No tag hangs on {id}.")));
            self.free.insert(section);
            self.worked_on.extend(had_tag.then_some(section));
        }
    }

    /// Where no `isolate` has been, the holds round a dark and tagged section are taken for those of its work.
    fn may_end_hold(&self, switch: usize) -> bool {
        let (layout, facts) = (&self.draft.layout, self.draft.layout.switch(switch));
        match facts.hold_origin {
            _ if !facts.held => true,
            HoldOrigin::Isolate => true,
            HoldOrigin::Other => layout.sections_at(switch).any(|it| self.worked_on.contains(&it)),
            HoldOrigin::Both => false,
        }
    }

    fn tell_of_anothers_hold(&mut self, switch: usize) {
        let remark = format!(
            "{} stays held, since somebody else may rely on that. Find out who, and then give `close` or `release`.",
            self.draft.layout.switch_id(switch)
        );
        let is_unfinished =
            self.draft.layout.grid().is_normally_closed(switch) && !self.borders_barred_line(switch);
        let sheet = &mut self.draft.sheet;
        if is_unfinished { &mut sheet.unmet } else { &mut sheet.notes }.push(remark);
    }

    fn borders_barred_line(&self, switch: usize) -> bool {
        self.draft.layout.sections_at(switch).any(|section| self.draft.layout.why_barred(section).is_some())
    }

    /// Each dark section is fed as normal if it can be. Returns whether it found a step.
    fn feed_one(&mut self) -> bool {
        let (layout, feeds) = (&self.draft.layout, self.draft.layout.feeds());
        let closes =
            self.closes(&feeds).into_iter().filter(|&(switch, fed)| self.weigh(&feeds, switch, fed).is_ok());
        let is_abnormal = |&(switch, fed): &(usize, usize)| layout.grid().normal_branch(fed).switch != switch;
        closes.min_by_key(is_abnormal).map(|(switch, _)| self.draft.operate(switch, true)).is_some()
    }

    /// Its own open switches, each with a dark section that it might feed. Other line is fed only as normal, or as it was.
    fn closes(&self, feeds: &Feeds) -> Vec<(usize, usize)> {
        let (layout, grid) = (&self.draft.layout, self.draft.layout.grid());
        let open = self.own.iter().copied().filter(|&switch| !layout.is_closed(switch));
        let mut closes = Vec::from_iter(open.flat_map(|it| layout.sections_at(it).map(move |fed| (it, fed))));
        closes.retain(|&(switch, fed)| {
            let may_have_fed =
                !layout.switch(switch).was_not_feeding[grid.side_at(switch, End::Section(fed))];
            !feeds.has(fed)
                && (self.free.contains(&fed) || grid.normal_branch(fed).switch == switch || may_have_fed)
        });
        closes
    }

    fn weigh(&self, feeds: &Feeds, close: usize, fed: usize) -> Result<f64, String> {
        let layout = &self.draft.layout;
        self.why_kept_dark(close, fed).or_else(|| layout.why_immovable(close)).map_or(Ok(()), Err)?;
        let supply = layout.grid().across(close, End::Section(fed));
        let breaker = match supply {
            End::Source(source) => layout.is_source_on(source).then_some(close),
            End::Section(section) => feeds.way_up(section).last().map(|(_, breaker)| breaker),
        };
        let breaker = breaker.ok_or_else(|| format!("{} has no supply.", layout.grid().end_id(supply)))?;
        Trial { layout, open: None, close, margin: Margin::NONE }.spare_kw(breaker)
    }

    /// An operator's close would overrule another hold, which may be a crew's.
    fn why_kept_dark(&self, close: usize, fed: usize) -> Option<String> {
        let layout = &self.draft.layout;
        let island = layout.island(fed, close);
        let mut closed_onto = island.iter().copied().chain(layout.sections_at(close));
        closed_onto.find_map(|section| layout.why_barred(section)).or_else(|| {
            let held = self.hold_above(&island).or_else(|| self.hold_for_other_line(close, &island))?;
            let [held, close] = [held, close].map(|switch| layout.switch_id(switch));
            let next = if held == close {
                "before you close it".into()
            } else {
                format!("and then give `close {close}`")
            };
            Some(format!("{held} is held open, and may be keeping that line dark. Find out why, {next}."))
        })
    }

    /// Another's hold beside this dark line, or beside other dark line that its supply last came through.
    fn hold_above(&self, island: &[usize]) -> Option<usize> {
        let (layout, grid) = (&self.draft.layout, self.draft.layout.grid());
        let feeds = layout.feeds();
        let (mut seen, mut unwalked) = (BTreeSet::from_iter(island.iter().copied()), island.to_vec());
        while let Some(section) = unwalked.pop() {
            let side = |switch: usize| grid.side_at(switch, End::Section(section));
            let began_here = layout.boundary(section).any(|it| layout.switch(it).switched_off[side(it)]);
            for switch in layout.boundary(section) {
                let facts = layout.switch(switch);
                let may_have_fed = !facts.was_not_feeding[side(switch)];
                // A hold beside dark and tagged line is there for that line, which stays open on every side.
                let is_for_tagged_line = layout
                    .sections_at(switch)
                    .any(|it| !layout.section(it).tags.is_empty() && !feeds.has(it));
                let keeps_dark =
                    (facts.handle_down && island.contains(&section)) || (may_have_fed && !is_for_tagged_line);
                if facts.held && !self.own.contains(&switch) && keeps_dark {
                    return Some(switch);
                }
                let above = grid.across(switch, End::Section(section)).section().filter(|_| !began_here);
                unwalked.extend(above.filter(|&it| may_have_fed && !feeds.has(it) && seen.insert(it)));
            }
        }
        None
    }

    /// A hold that no `isolate` set may be somebody else's after all, so it is not overruled for line that was not named.
    fn hold_for_other_line(&self, close: usize, island: &[usize]) -> Option<usize> {
        let layout = &self.draft.layout;
        let is_in_doubt = |switch: usize, section: usize| {
            let facts = layout.switch(switch);
            let side = layout.grid().side_at(switch, End::Section(section));
            let is_in_the_way = switch == close || !facts.was_not_feeding[side];
            let is_by_hand = facts.held && facts.hold_origin == HoldOrigin::Other;
            self.own.contains(&switch) && is_by_hand && is_in_the_way
        };
        island.iter().find(|section| !self.worked_on.contains(section))?;
        island.iter().find_map(|&section| layout.boundary(section).find(|&it| is_in_doubt(it, section)))
    }

    /// One of its own, between two live lines.
    fn end_one_hold(&mut self) -> bool {
        let (layout, feeds) = (&self.draft.layout, self.draft.layout.feeds());
        let is_needless = |&switch: &usize| {
            !self.borders_barred_line(switch) && layout.sections_at(switch).all(|section| feeds.has(section))
        };
        let Some(switch) = self.held().find(is_needless) else { return false };
        self.draft.add(Action::Release { switch: layout.switch_id(switch).into() });
        self.draft.layout.switch_mut(switch).held = false;
        true
    }

    fn held(&self) -> impl Iterator<Item = usize> {
        let layout = &self.draft.layout;
        self.own.iter().copied().filter(|&switch| layout.switch(switch).held && !layout.is_closed(switch))
    }

    /// From the breaker down, so that no section blinks twice.
    fn send_one_home(&mut self) -> bool {
        let (layout, feeds) = (&self.draft.layout, self.draft.layout.feeds());
        let transfer =
            self.homeward(&feeds).into_iter().find(|it| it.weigh(layout, &feeds, Margin::NONE).is_ok());
        transfer.map(|transfer| self.draft.transfer(transfer)).is_some()
    }

    /// Line that a tag or a fault keeps dark is somebody else's job. Any other leaves this one unfinished.
    fn tell_what_stays_dark(&mut self) {
        let (layout, feeds) = (&self.draft.layout, self.draft.layout.feeds());
        let normal_feed = |section: usize| layout.grid().normal_branch(section).switch;
        let mut left = BTreeSet::from_iter(self.free.iter().copied().filter(|&section| !feeds.has(section)));
        left.extend(
            self.closes(&feeds).into_iter().filter(|&(it, fed)| it == normal_feed(fed)).map(|(_, fed)| fed),
        );
        for section in left {
            let why = self.weigh(&feeds, normal_feed(section), section).err().unwrap_or_default();
            let mut island = layout.island(section, normal_feed(section)).into_iter();
            let is_anothers =
                !self.free.contains(&section) && island.any(|it| layout.why_barred(it).is_some());
            let remarks = if is_anothers { &mut self.draft.sheet.notes } else { &mut self.draft.sheet.unmet };
            remarks.push(format!("{} stays dark. {why}", layout.section_id(section)));
        }
        let held = Vec::from_iter(self.held().map(|switch| layout.switch_id(switch)));
        if !held.is_empty() {
            self.draft
                .sheet
                .notes
                .push(format!("These stay held, beside dark or tagged line: {}.", held.join(", ")));
        }
    }

    fn tell_what_stays_off_normal(&mut self) {
        let (layout, feeds) = (&self.draft.layout, self.draft.layout.feeds());
        for transfer in self.homeward(&feeds) {
            let why = transfer.weigh(layout, &feeds, Margin::NONE).err().unwrap_or_default();
            let beyond = feeds.fed_by(transfer.open).map(|first| layout.island(first, transfer.open));
            let is_anothers = layout.switch(transfer.close).held
                || self.borders_barred_line(transfer.close)
                || beyond.into_iter().flatten().any(|section| layout.why_barred(section).is_some());
            let remarks = if is_anothers { &mut self.draft.sheet.notes } else { &mut self.draft.sheet.unmet };
            remarks.push(format!("The load on {} can't go home. {why}", layout.switch_id(transfer.open)));
        }
        let off_normal = self
            .switches_of_feeders()
            .filter(|&it| layout.is_closed(it) != layout.grid().is_normally_closed(it));
        let off_normal = Vec::from_iter(off_normal.map(|switch| layout.switch_id(switch)));
        if !off_normal.is_empty() {
            self.draft.sheet.notes.push(format!("These stay off normal: {}.", off_normal.join(", ")));
        }
    }

    fn switches_of_feeders(&self) -> impl Iterator<Item = usize> + use<> {
        let grid = self.draft.layout.grid();
        let feeders = self.free.iter().map(|&section| &grid.feeders()[grid.feeder_of(section)]);
        BTreeSet::from_iter(feeders.flat_map(|feeder| feeder.switches.iter().copied())).into_iter()
    }

    /// For each section that is off its normal feed, and whose normal supply is fed as normal, the transfer that mends that.
    fn homeward(&self, feeds: &Feeds) -> Vec<Move> {
        let (layout, grid) = (&self.draft.layout, self.draft.layout.grid());
        let concerned = BTreeSet::from_iter(self.switches_of_feeders());
        let is_normal = |(section, feed): (usize, usize)| grid.normal_branch(section).switch == feed;
        let home = |section: usize| {
            let close = Some(grid.normal_branch(section).switch).filter(|&close| !layout.is_closed(close))?;
            let supply = grid.across(close, End::Section(section)).section();
            let is_ready =
                supply.is_none_or(|supply| feeds.has(supply) && feeds.way_up(supply).all(is_normal));
            let (_, open) = feeds.way_up(section).find(|&(_, feed)| !grid.is_normally_closed(feed))?;
            let is_concerned = concerned.contains(&open) || concerned.contains(&close);
            (is_ready && is_concerned).then_some(Move { open, close })
        };
        feeds.sections().filter_map(home).collect()
    }
}

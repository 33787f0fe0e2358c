//! When an operator may bypass a dead controller, or put it back. `ask` and the scenario's events both decide here.

use crate::{End, Grid, InputError, Kind, Neighbour, Position, Section, Side, Slice, Switch};

/// What the operator has found out about a switch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// Its controller answers the operator, or one of its neighbours.
    pub is_heard: bool,
    /// Where it last stood at rest. None if it was moving, or nobody knows.
    pub position: Option<Position>,
    pub is_live_on_both_sides: bool,
    /// A member of one of its sections is carrying fault current.
    pub has_fault_current: bool,
    /// A crew has locked it in its normal position, and blocked its protection.
    pub is_made_safe: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    #[error("it is manual already")]
    IsManual,
    #[error("it is not bypassed")]
    IsNotManual,
    #[error("its controller does not answer; start it first")]
    IsSilent,
    #[error("its controller does not show it at rest")]
    IsNotAtRest,
    #[error("it is a breaker, and a feeder can't do without its breaker's controller")]
    IsBreaker,
    #[error("its controller is not silent")]
    IsHeard,
    #[error(
        "it is a recloser, and still trips with its controller dead. Have a crew block its protection, and then say that it is made safe"
    )]
    StillTrips,
    #[error(
        "it is normally open, and a frozen controller might yet close it. Have a crew lock it open, and then say that it is made safe"
    )]
    MayClose,
    #[error(
        "it was not in its normal position when it was last heard. Mark it manual in the grid file with its real position, and provision the fleet again. If a crew has put it back since, then bypass it as made safe"
    )]
    IsOffNormal,
    #[error(
        "it was not last heard closed and at rest. Have a crew lock it closed, and then say that it is made safe"
    )]
    PositionUnknown,
    #[error("it is not known to be live on both sides, so it may have been opened since it was last heard")]
    IsNotLive,
    #[error("a move that its controller began may yet land. Wait, and have the crew look at it again")]
    MayBeMoving,
    #[error("fault current is flowing beside it. Wait until protection has cleared that")]
    FeedsFault,
    #[error("the radios of {0:?} and {1:?} don't carry across it")]
    OutOfRange(String, String),
    #[error("the grid would not be valid: {0}")]
    BadGrid(InputError),
}

impl Findings {
    pub fn allow_bypass(&self, switch: &Switch) -> Result<(), Objection> {
        let needs_evidence = !self.is_made_safe;
        first_of([
            (switch.manual, Objection::IsManual),
            (switch.kind == Kind::Breaker, Objection::IsBreaker),
            (self.is_heard, Objection::IsHeard),
            (self.is_off_normal(switch), Objection::IsOffNormal),
            (needs_evidence && switch.normal == Position::Open, Objection::MayClose),
            (needs_evidence && switch.kind.trips(), Objection::StillTrips),
            (needs_evidence && self.position.is_none(), Objection::PositionUnknown),
            (needs_evidence && !self.is_live_on_both_sides, Objection::IsNotLive),
            (self.has_fault_current, Objection::FeedsFault),
        ])
    }

    /// Its latches know nothing of what has happened meanwhile, so it comes back only onto a live line.
    pub fn allow_unbypass(&self, switch: &Switch) -> Result<(), Objection> {
        first_of([
            (!switch.manual, Objection::IsNotManual),
            (!self.is_heard, Objection::IsSilent),
            (self.position.is_none(), Objection::IsNotAtRest),
            (self.is_off_normal(switch), Objection::IsOffNormal),
            (!self.is_live_on_both_sides, Objection::IsNotLive),
            (self.has_fault_current, Objection::FeedsFault),
        ])
    }

    fn is_off_normal(&self, switch: &Switch) -> bool {
        self.position.is_some_and(|position| position != switch.normal)
    }
}

fn first_of(objections: impl IntoIterator<Item = (bool, Objection)>) -> Result<(), Objection> {
    objections.into_iter().find(|(applies, _)| *applies).map_or(Ok(()), |(_, objection)| Err(objection))
}

impl Grid {
    /// Has each of this grid's slices remember the contacts of its `earlier` self that are now manual.
    pub fn retire<'a>(&self, slices: &mut [Slice], earlier: impl IntoIterator<Item = &'a Slice>) {
        for old in earlier {
            let Some(switch) = self.switch_index(&old.edge().id) else { continue };
            let bypassed = old.contacts().filter(|contact| self.manual_switch(&contact.id).is_some());
            let is_open =
                |it: &Neighbour| self.manual_switch(&it.id).is_some_and(|it| it.normal == Position::Open);
            let retired = |it: &Neighbour| Neighbour {
                edge: None,
                shares: if is_open(it) { it.shares } else { [false; 2] },
                common: [].into(),
                ..it.clone()
            };
            slices[switch].retired = bypassed.map(retired).collect();
        }
    }

    /// An error if some merged section keeps its floor only by a capacitor's credit. A close could leave its far part below that.
    /// Such a grid still opens, since a fleet may be running on it.
    pub fn check_capacitors(&self) -> Result<(), InputError> {
        let needs_credit = |(part, section): (usize, &Section)| {
            Some((section.id.clone(), self.built()?.need_of_credit(part)?))
        };
        let Some((id, error)) = self.file().sections.iter().enumerate().find_map(needs_credit) else {
            return Ok(());
        };
        Err(InputError::new(
            format!("section {id:?}"),
            format!(
                "a manual switch joins it to a capacitor that may be cut off, and without that: {error}. Give the switch a \
                 controller, or lower min_voltage_pu"
            ),
        ))
    }

    /// This grid with these switches made manual, or given back to their controllers.
    pub fn with_manual(&self, ids: &[&str], is_manual: bool) -> Result<Grid, Objection> {
        let ids = rustc_hash::FxHashSet::from_iter(ids.iter().copied());
        let mut file = self.file().clone();
        for switch in file.switches.iter_mut().filter(|switch| ids.contains(switch.id.as_str())) {
            switch.manual = is_manual;
        }
        let grid = Grid::new(file).map_err(Objection::BadGrid)?;
        // A capacitor's credit hides some of the drop inside its section, so no bypass may add to what depends on it.
        for part in (0..self.file().sections.len()).filter(|_| is_manual) {
            let [before, after] = [self, &grid].map(|it| it.built()?.need_of_credit(part));
            if let (None, Some(error)) = (before, after) {
                return Err(Objection::BadGrid(error.clone()));
            }
        }
        Ok(grid)
    }
}

/// A switch of the file, manual or not, with the controllers that can tell of it.
pub struct Site<'g> {
    grid: &'g Grid,
    pub switch: &'g Switch,
    /// For each of its sides, the other controllers round the section there, each with its own side that faces it.
    pub members: [Vec<(usize, Side)>; 2],
}

impl Grid {
    pub fn site(&self, id: &str) -> Option<Site<'_>> {
        let real = self.built().map_or(self, |built| &built.grid);
        let index = real.switch_index(id)?;
        let members = Side::BOTH.map(|side| {
            let mut members = Vec::new();
            for part in real.parts_beyond(index, side).into_iter().map(End::Section) {
                for &member in real.members(part).iter().filter(|&&member| member != index) {
                    let controller = self.switch_index(&real.switches()[member].id);
                    members.extend(controller.map(|controller| (controller, real.side_at(member, part))));
                }
            }
            members
        });
        Some(Site { grid: self, switch: &real.switches()[index], members })
    }

    fn parts_beyond(&self, switch: usize, side: Side) -> Vec<usize> {
        let is_manual = |other: usize| other != switch && self.switches()[other].manual;
        self.ends(switch)[side].section().map(|section| self.joined(section, is_manual)).unwrap_or_default()
    }

    /// The section, and those that are one with it if these switches are manual.
    pub fn joined(&self, section: usize, is_manual: impl Fn(usize) -> bool) -> Vec<usize> {
        let (mut parts, mut next) = (vec![section], 0);
        while let Some(part) = parts.get(next).copied().map(End::Section) {
            for &switch in
                self.members(part).iter().filter(|&&it| is_manual(it) && self.is_normally_closed(it))
            {
                parts.extend(self.across(switch, part).section().filter(|other| !parts.contains(other)));
            }
            next += 1;
        }
        parts
    }
}

impl Site<'_> {
    /// Its controller must have been silent for this long before anybody's word on its position counts.
    pub fn longest_move_ms(&self) -> f64 {
        self.switch.operate_ms.unwrap_or(self.switch.kind.default_operate_ms()) + 1000.0
    }

    /// Whether a member on each side shows voltage. A dead end has no member, and nothing else can feed it.
    pub fn is_live(&self, shows_voltage: impl Fn(usize, Side) -> bool) -> bool {
        let is_shown = |&(member, side): &(usize, Side)| shows_voltage(member, side);
        self.members.iter().all(|members| members.is_empty() || members.iter().any(is_shown))
    }

    /// The sides whose sections get a tag with the bypass: those that `is_guarded` by a tag or hold at the switch, and those
    /// where nobody can rule that out. A member `can_vouch` if it has run since it last heard the controller, since its disk
    /// may be an old one.
    pub fn sides_to_tag(&self, is_guarded: [bool; 2], can_vouch: impl Fn(usize) -> bool) -> Vec<Side> {
        let is_vouched = |side: Side| {
            let witnesses = &self.members[if self.members[side].is_empty() { side.other() } else { side }];
            witnesses.iter().any(|&(member, _)| can_vouch(member))
        };
        Side::BOTH.into_iter().filter(|&side| is_guarded[side] || !is_vouched(side)).collect()
    }

    /// The ids of the controllers beyond the switch. Their section changes its name with a bypass, and at its end.
    pub fn members_beyond(&self) -> Vec<&str> {
        let real = self.grid.built().map_or(self.grid, |built| &built.grid);
        let is_fed = |&side: &Side| {
            let feed = real.section_index(&self.switch.ends[side]).map(|end| real.normal_branch(end).switch);
            feed == real.switch_index(&self.switch.id)
        };
        let members = Side::BOTH.into_iter().filter(is_fed).flat_map(|side| &self.members[side]);
        members.map(|&(member, _)| self.grid.switches()[member].id.as_str()).collect()
    }

    /// The links across the switch, each from its sender to its receiver.
    pub fn links_across(&self) -> Vec<[usize; 2]> {
        let [near, far] = &self.members;
        let pairs = near.iter().flat_map(|near| far.iter().map(move |far| [near.0, far.0]));
        let needed = pairs.filter(|[a, b]| a != b && self.switch.normal == Position::Closed);
        needed.flat_map(|[a, b]| [[a, b], [b, a]]).collect()
    }

    pub fn check_radios(&self, carries: impl Fn(usize, usize) -> bool) -> Result<(), Objection> {
        let Some(link) = self.links_across().into_iter().find(|&[from, to]| !carries(from, to)) else {
            return Ok(());
        };
        let [from, to] = link.map(|member| self.grid.switches()[member].id.clone());
        Err(Objection::OutOfRange(from, to))
    }
}

/// A silent controller that could be bypassed.
#[derive(Clone, Debug, PartialEq, serde::Serialize)]
pub struct Due {
    pub switch: String,
    /// A crew must first make it safe.
    pub needs_crew: bool,
    /// The most load that a bypass wins back after one fault nearer the source. It ignores the backups' room.
    pub kw: f64,
    /// In how many sections such a fault can be.
    pub sections_above: usize,
}

impl std::fmt::Display for Due {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "If it stays dead, a bypass would win back up to {:.0} kW after a fault nearer the source.",
            self.kw
        )?;
        f.write_str(if self.needs_crew { " A crew must make it safe first." } else { "" })
    }
}

impl Grid {
    /// The most worthwhile first. No restoration passes a section with a silent member, so all that it feeds is at stake.
    pub fn bypasses_due(&self, is_silent: impl Fn(usize) -> bool) -> Vec<Due> {
        let leads_to_tie = crate::manual::leads_to_tie(self);
        let at_stake = |section: usize| {
            let above = self.ancestry(section).skip(1).zip(self.ancestry(section));
            let restorable =
                above.filter(|&(_, below)| leads_to_tie[self.normal_branch(below).switch]).count();
            (if restorable > 0 { self.normal_branch(section).kw } else { 0.0 }, restorable)
        };
        let due = |index: usize| {
            let switch = &self.switches()[index];
            let [a, b] = self.ends(index).map(|end| end.section().map(at_stake));
            let (kw, sections_above) = if a?.0 >= b?.0 { a? } else { b? };
            let needs_crew = switch.kind.trips() || switch.normal == Position::Open;
            Some(Due { switch: switch.id.clone(), needs_crew, kw, sections_above })
        };
        let mut all = Vec::from_iter((0..self.switches().len()).filter(|&it| is_silent(it)).filter_map(due));
        let worth = |due: &Due| due.kw * due.sections_above as f64;
        all.sort_by(|a, b| worth(b).total_cmp(&worth(a)));
        all
    }
}

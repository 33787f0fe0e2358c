//! Agree: each change reaches every controller that is owed it in 2 s.

use super::views::Views;
use super::word;
use crate::docket::{Docket, Due, Finding, ROUNDING_MS};
use crate::report::{Excuse, Promise};
use crate::world::World;
use crate::world::conditions::LOST_WINDOW_MS;
use crate::world::history::{STILL, State, link};
use rustc_hash::{FxHashMap, FxHashSet};

const AGREE_MS: f64 = 2_000.0;
const LONGEST_WAY_MS: f64 = 1_200.0;

#[derive(Default)]
pub struct Agree {
    /// The switches whose latest change has not reached its deadline.
    changes: FxHashSet<usize>,
    /// For each controller, the switches that it was excused for, to be judged again after a heal.
    excused: FxHashMap<usize, FxHashSet<usize>>,
    /// For each switch, the connected controllers that missed the deadline, whose lateness is still a figure.
    stragglers: FxHashMap<usize, Vec<usize>>,
}

/// Who reached a switch's owner for the whole of a window.
struct Reach<'w> {
    world: &'w World<'w>,
    owner: usize,
    since: f64,
    /// Given for a move, whose news need only travel outwards, to those that lack it.
    outwards: Option<&'w Views>,
    /// Controllers of the same feeders have the same domain, and so share a search.
    searches: FxHashMap<(&'w [usize], Way), FxHashMap<usize, f64>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd)]
enum Way {
    Any,
    OverUpControllers,
    OverWorkingLinks,
    NotSlow,
    NotLossy,
}

impl<'w> Reach<'w> {
    fn new(world: &'w World, owner: usize, since: f64) -> Self {
        Reach { world, owner, since, outwards: None, searches: FxHashMap::default() }
    }

    fn reaches(&mut self, by: usize, way: Way) -> bool {
        let Reach { world, owner, since, outwards, .. } = *self;
        let lost_what_was_needed = |from: usize, to: usize| match outwards {
            Some(views) => {
                let heard_at =
                    if views.is_right(world, to, owner) { views.changed_at(to, owner) } else { STILL };
                world.history.touched(State::Lossy([from, to]), [since, heard_at + LOST_WINDOW_MS])
            }
            None => world.history.obstacle([[from, to], [to, from]].map(State::Lossy)).until > since,
        };
        let search = || {
            world.delays_from(owner, |from, _, to| {
                let (ends, clear) = (link([from, to]), |state| world.history.until(state) <= since);
                let usable = world.grid.in_domain(by, to)
                    && world.grid.in_domain(owner, to)
                    && (way < Way::OverUpControllers || world.down(to).until <= since)
                    && (way < Way::OverWorkingLinks || clear(State::Cut(ends)))
                    && (way < Way::NotSlow || clear(State::Slow(ends)))
                    && (way < Way::NotLossy || !lost_what_was_needed(from, to));
                usable.then(|| world.delay_ms(from, to)[1])
            })
        };
        let delays = self.searches.entry((world.grid.feeders_of(by), way)).or_insert_with(search);
        delays.get(&by).is_some_and(|&ms| ms <= LONGEST_WAY_MS + ROUNDING_MS)
    }

    fn ends_down(&self, by: usize) -> Option<Excuse> {
        self.world.down(self.owner).or(self.world.down(by)).after(self.since)
    }

    fn is_connected(&mut self, by: usize) -> bool {
        self.ends_down(by).is_none() && self.reaches(by, Way::OverWorkingLinks)
    }

    fn judge_miss(&mut self, views: &Views, by: usize) -> Finding {
        const WAYS: [(Way, Excuse); 5] = [
            (Way::Any, Excuse::PathTooLong),
            (Way::OverUpControllers, Excuse::ControllerDown),
            (Way::OverWorkingLinks, Excuse::LinkCut),
            (Way::NotSlow, Excuse::SlowLink),
            (Way::NotLossy, Excuse::LostFiveTimes),
        ];
        let Reach { world, owner, since, .. } = *self;
        let excuse = (self.ends_down(by).or(world.harsh_network()))
            .or_else(|| WAYS.into_iter().find(|(way, _)| !self.reaches(by, *way)).map(|(_, excuse)| excuse))
            .or_else(|| {
                // A move may not be told until it is synced, but that it is unknown may.
                let disk = views.shown(world, by, owner).is_none().then_some(State::BadDisk(owner));
                world.history.obstacle(disk.into_iter().chain([State::MovingSlowly(owner)])).after(since)
            });
        Finding::overdue(excuse, || {
            let shown = match views.shown(world, by, owner) {
                Some(position) if position == world.position(owner) => "it was two moves ago",
                shown => shown.map_or("unknown", word),
            };
            let (truth, by, owner) =
                (word(world.position(owner)), world.switch_id(by), world.switch_id(owner));
            format!(
                "{by:?} shows {owner:?} as {shown}, though it has been {truth} and within reach since {since:.0} ms."
            )
        })
    }
}

impl Agree {
    /// Call it just before the switch moves.
    pub fn will_move(&mut self, world: &World, views: &Views, docket: &mut Docket, switch: usize) {
        self.cut_short(world, views, docket, switch, Excuse::Superseded);
        self.changes.insert(switch);
        docket.schedule(world.now + AGREE_MS, Due::Agree { switch, since: world.now });
    }

    fn cut_short(
        &mut self,
        world: &World,
        views: &Views,
        docket: &mut Docket,
        switch: usize,
        excuse: Excuse,
    ) {
        if self.stragglers.remove(&switch).is_some() {
            docket.report.figures.time_to_agree_ms.0.push(world.now - world.circuit.moved_at[switch]);
        }
        if self.changes.remove(&switch) {
            let (agreed, behind) = count_agreed(world, views, docket, switch);
            behind.iter().for_each(|_| docket.excuse(Promise::Agree, excuse));
            if behind.is_empty() {
                measure(
                    &mut Reach::new(world, switch, world.circuit.moved_at[switch]),
                    views,
                    docket,
                    &agreed,
                );
            }
        }
    }

    pub fn change_due(
        &mut self,
        world: &World,
        views: &Views,
        docket: &mut Docket,
        switch: usize,
        since: f64,
    ) {
        if world.circuit.moved_at[switch] != since || !self.changes.remove(&switch) {
            return;
        }
        let mut reach = Reach { outwards: Some(views), ..Reach::new(world, switch, since) };
        let (agreed, mut behind) = count_agreed(world, views, docket, switch);
        for &by in &behind {
            docket.record(Promise::Agree, world.now, self.judge(&mut reach, views, by));
        }
        behind.retain(|&by| reach.is_connected(by));
        if behind.is_empty() {
            measure(&mut reach, views, docket, &agreed);
        } else {
            self.stragglers.insert(switch, behind);
        }
    }

    fn judge(&mut self, reach: &mut Reach, views: &Views, by: usize) -> Finding {
        let finding = reach.judge_miss(views, by);
        // A dead controller's whole view is judged after its restart.
        if matches!(finding, Finding::Excused(_)) && !reach.world.history.holds(State::Dead(by)) {
            self.excused.entry(by).or_default().insert(reach.owner);
        }
        finding
    }

    /// Call it after each `view` and `unsure`.
    pub fn view_changed(
        &mut self,
        world: &World,
        docket: &mut Docket,
        by: usize,
        switch: usize,
        is_right: bool,
    ) {
        if !is_right {
            if world.now >= 0.0 && !self.changes.contains(&switch) {
                docket.schedule(world.now + AGREE_MS, Due::AgreeAfterDoubt { by, switch, since: world.now });
            }
        } else if let Some(behind) = self.stragglers.get_mut(&switch) {
            behind.retain(|&other| other != by && !world.down(other).stands());
            if behind.is_empty() {
                self.stragglers.remove(&switch);
                docket.report.figures.time_to_agree_ms.0.push(world.now - world.circuit.moved_at[switch]);
            }
        }
    }

    pub fn doubt_due(
        &mut self,
        world: &World,
        views: &Views,
        docket: &mut Docket,
        [by, switch]: [usize; 2],
        since: f64,
    ) {
        if is_overdue(world, views, by, switch, since) && world.grid.in_domain(by, switch) {
            let finding = self.judge(&mut Reach::new(world, switch, since), views, by);
            if finding.is_broken() {
                docket.record(Promise::Agree, world.now, finding);
            }
        }
    }

    /// Call it when a controller is up again, or a link of its has healed.
    pub fn healed(world: &World, docket: &mut Docket, controller: usize) {
        docket.schedule(world.now + AGREE_MS, Due::AgreeAfterHeal { controller, since: world.now });
    }

    pub fn heal_due(
        &mut self,
        world: &World,
        views: &Views,
        docket: &mut Docket,
        controller: usize,
        since: f64,
    ) {
        let domain = world.grid.domain_switches(controller);
        let mut pairs: Vec<(usize, usize)> = Vec::new();
        let has_restarted = world.history.until(State::Starting(controller)) == since;
        if has_restarted {
            pairs.extend(
                domain
                    .iter()
                    .filter(|&&switch| !views.is_right(world, controller, switch))
                    .map(|&switch| (switch, controller)),
            );
            docket.all_held(Promise::Agree, domain.len() - pairs.len());
        }
        for &by in &domain {
            let switches = self.excused.remove(&by).into_iter().flatten();
            pairs.extend(
                switches.filter(|&switch| !views.is_right(world, by, switch)).map(|switch| (switch, by)),
            );
        }
        pairs.sort_unstable();
        pairs.dedup();

        for pairs in pairs.chunk_by(|a, b| a.0 == b.0) {
            let mut reach = Reach::new(world, pairs[0].0, since);
            for &(switch, by) in pairs {
                if is_overdue(world, views, by, switch, since) {
                    let finding = self.judge(&mut reach, views, by);
                    // The others have been counted as excused once already.
                    if (has_restarted && by == controller) || finding.is_broken() {
                        docket.record(Promise::Agree, world.now, finding);
                    }
                }
            }
        }
    }

    pub fn finish(&mut self, world: &World, views: &Views, docket: &mut Docket) {
        let open: Vec<usize> = self.changes.iter().chain(self.stragglers.keys()).copied().collect();
        for switch in open {
            self.cut_short(world, views, docket, switch, Excuse::RunEnded);
        }
    }
}

/// Counts the controllers that show the switch as it is. Returns them, and the rest of its domain.
fn count_agreed(
    world: &World,
    views: &Views,
    docket: &mut Docket,
    switch: usize,
) -> (Vec<usize>, Vec<usize>) {
    let (agreed, behind): (Vec<usize>, Vec<usize>) =
        world.grid.domain_switches(switch).into_iter().partition(|&by| views.is_right(world, by, switch));
    docket.all_held(Promise::Agree, agreed.len());
    (agreed, behind)
}

/// Whether the view is wrong, with no later move or later view that has a deadline of its own.
fn is_overdue(world: &World, views: &Views, by: usize, switch: usize, since: f64) -> bool {
    !views.is_right(world, by, switch)
        && world.circuit.moved_at[switch] <= since
        && views.changed_at(by, switch) <= since
}

/// Notes how long the change took to reach the last of the controllers that were connected throughout.
fn measure(reach: &mut Reach, views: &Views, docket: &mut Docket, agreed: &[usize]) {
    let mut times: Vec<(f64, usize)> =
        agreed.iter().map(|&by| (views.changed_at(by, reach.owner), by)).collect();
    times.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
    if let Some(&(at, _)) = times.iter().find(|(_, by)| reach.is_connected(*by)) {
        docket.report.figures.time_to_agree_ms.0.push((at - reach.since).max(0.0));
    }
}

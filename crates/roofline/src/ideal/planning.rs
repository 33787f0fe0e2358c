//! Keeps the ideal controller's target layout up to date.

use super::{Ideal, PATIENCE_MS, Why};
use crate::net::{Forest, NONE};
use crate::search::{Gear, MUST, Problem};
use rustc_hash::{FxHashSet, FxHasher};
use std::hash::{Hash, Hasher};

/// Load may be moved for this long after it came back, which leaves the move a second of the ten.
const MOVABLE_MS: f64 = 9_000.0;
/// Live load is looked at again no more often than this, unless something grave has happened.
const MOVE_LOOK_MS: f64 = 300.0;
/// No live load is moved for less.
const MOVE_MARGIN_KW: f64 = 20.0;

/// What a dark island looked like when it was last planned.
#[derive(Clone, Copy, Default)]
pub struct Seen {
    print: u64,
    print_at_move: u64,
    move_at: f64,
}

impl Ideal<'_> {
    fn gear(&self, w: usize) -> Gear {
        let down_ms = self.down_since[w].map(|since| self.now - since);
        let works = down_ms.is_none_or(|ms| ms <= PATIENCE_MS);
        let closed = self.will_be_closed(w);
        let lands_ms = if self.travelling[w] { self.lands[w] - self.now } else { 0.0 };
        let free_ms = lands_ms.max(down_ms.map_or(0.0, |ms| (1_100.0 - ms).max(300.0)));
        Gear { closed, may_close: closed || (works && !self.held[w]), may_open: works, lands_ms, free_ms }
    }

    /// The held switch that the dark section is behind.
    fn hold_above(&self, mut n: usize, coming: &Forest) -> Option<usize> {
        for _ in 0..self.net.sections {
            let [feed, up] = self.sections[n].last;
            if !self.will_be_closed(feed) {
                return self.held[feed].then_some(n);
            }
            if coming.is_fed(up) || self.sections[up].last[0] == feed {
                break;
            }
            n = up;
        }
        None
    }

    pub(super) fn replan(&mut self) {
        let (net, now, rules) = (&self.net, self.now, self.rules);
        let gear: Vec<Gear> = (0..net.ends.len()).map(|w| self.gear(w)).collect();
        let mut coming = Forest::grow(net, |w| gear[w].closed);
        let (mut is_dark, mut is_movable) = (vec![false; net.links.len()], vec![false; net.links.len()]);
        let mut weight = vec![0.0; net.links.len()];
        let (mut dark, mut kept) = (Vec::new(), Vec::new());
        for (n, section) in self.sections.iter().enumerate() {
            if coming.is_fed(n) {
                let is_recent =
                    section.was_tripped && (now <= section.back_at + MOVABLE_MS || rules.moves > 1);
                is_movable[n] =
                    is_recent && section.moved < rules.moves && self.live.is_fed(n) && !self.suspect[n];
                weight[n] = MUST;
            } else if let Some(first) = self.hold_above(n, &coming) {
                let up = self.sections[first].last[1];
                if rules.keep && coming.is_fed(up) && (self.live.is_fed(n) || section.why == Why::Operator) {
                    kept.push((up, net.kw[n]));
                }
            } else if !self.suspect[n] {
                is_dark[n] = true;
                dark.push(n);
                let is_blinking = if self.live.is_fed(n) {
                    self.live
                        .path(n)
                        .any(|at| at < net.sections && self.is_opening_for_us(self.live.feed[at]))
                } else {
                    section.why == Why::Ours
                };
                let priority = if rules.priority { self.grid.sections()[n].priority.clamp(0, 3) } else { 0 };
                weight[n] = if is_blinking { MUST } else { 12_f64.powi(priority) };
            }
        }
        kept.iter().for_each(|&(up, kw)| coming.draw(up, kw));
        // A section can be moved only with all below it.
        let pins =
            (0..net.sections).filter(|&n| coming.is_fed(n) && !is_movable[n] && is_movable[coming.up[n]]);
        for n in pins.collect::<Vec<_>>() {
            coming.path(n).for_each(|at| is_movable[at] = false);
        }

        // Keep as much of the last plan as still stands.
        let replay = |plan: &mut Forest, mut rest: Vec<usize>| loop {
            let before = rest.len();
            rest.retain(|&n| {
                let (w, up) = (self.plan.feed[n], self.plan.up[n]);
                w != NONE && !(plan.is_fed(up) && gear[w].may_close && plan.try_attach(net, n, w, up))
            });
            if rest.len() == before {
                break;
            }
        };
        let mut plan = coming.clone();
        let mut taken = Vec::new();
        for n in (0..net.sections).filter(|&n| is_movable[n] && self.plan.is_fed(n)) {
            if plan.is_fed(n) && plan.feed[n] != self.plan.feed[n] {
                plan.detach(net, n, &mut taken);
            }
        }
        replay(&mut plan, taken.iter().map(|it| it[0]).chain(dark.iter().copied()).collect());
        let is_lost = |n: usize| !plan.is_fed(n) || self.down_since[plan.feed[n]].is_some();
        let has_failed = taken.iter().any(|it| is_lost(it[0]) || self.down_since[it[1]].is_some());
        if has_failed {
            plan = coming.clone();
            replay(&mut plan, dark.clone());
        }
        for &n in &dark {
            let is_stuck =
                |&(w, _): &(usize, usize)| gear[w].closed && !gear[w].may_open && !plan.uses(net, w);
            if plan.is_fed(n) && net.links[n].iter().any(is_stuck) {
                let is_loose = |&at: &usize| {
                    !is_dark[plan.up[at]] || !gear[plan.feed[at]].closed || gear[plan.feed[at]].may_open
                };
                let top = plan.path(n).find(is_loose).expect("a fed section has a source");
                plan.detach(net, top, &mut Vec::new());
            }
        }

        let left_ms = |n: usize| match &self.sections[n] {
            section if section.why == Why::Trip => section.dark_at + 4_920.0 - now,
            _ => -1.0,
        };
        let news_ms = |n: usize, w: usize| match self.faults.get(self.sections[n].fault) {
            Some(fault) if !fault.heard.is_empty() && is_dark[n] => {
                ((fault.heard[w] - now).clamp(0.0, 60_000.0), (fault.heard[w] - fault.at).min(1_000.0))
            }
            _ => (0.0, 0.0),
        };
        let problem = Problem {
            net,
            gear: &gear,
            coming: &coming,
            weight: &weight,
            left_ms: &left_ms,
            news_ms: &news_ms,
        };
        // The connected parts of a set of sections, each with the live nodes that could feed it.
        let parts = |is_in: &dyn Fn(usize) -> bool| {
            let mut parts: Vec<(Vec<usize>, Vec<usize>)> = Vec::new();
            let mut is_seen = vec![false; net.links.len()];
            for first in (0..net.sections).filter(|&n| is_in(n)) {
                if std::mem::replace(&mut is_seen[first], true) {
                    continue;
                }
                let (mut nodes, mut roots, mut next) = (vec![first], Vec::new(), 0);
                while let Some(&n) = nodes.get(next) {
                    for &(_, to) in net.links[n].iter().filter(|link| gear[link.0].may_close) {
                        if !is_in(to) {
                            roots.extend(coming.is_fed(to).then_some(to));
                        } else if !std::mem::replace(&mut is_seen[to], true) {
                            nodes.push(to);
                        }
                    }
                    next += 1;
                }
                parts.push((nodes, roots));
            }
            parts.retain(|part| !part.1.is_empty());
            parts
        };
        // A part and its rivals: those that draw on one of its feeders, or on a source that is short.
        let with_rivals = |parts: &[(Vec<usize>, Vec<usize>)], own: usize, plan: &Forest| {
            let unfed_kw: f64 = parts[own].0.iter().filter(|&&n| !plan.is_fed(n)).map(|&n| net.kw[n]).sum();
            let supply = |&root: &usize| {
                let source = coming.path(root).last().expect("a path has a node");
                if plan.spare[source] < unfed_kw { source } else { coming.head(root) }
            };
            let supplies: FxHashSet<usize> = parts[own].1.iter().map(supply).collect();
            let is_rival = |at: &usize| {
                *at == own
                    || (unfed_kw > 0.0 && parts[*at].1.iter().any(|root| supplies.contains(&supply(root))))
            };
            let mut free: Vec<usize> =
                (0..parts.len()).filter(is_rival).flat_map(|at| parts[at].0.iter().copied()).collect();
            let mut is_in: FxHashSet<usize> = free.iter().copied().collect();
            let mut next = 0;
            while let Some(&n) = free.get(next) {
                free.extend(
                    net.links[n]
                        .iter()
                        .filter(|&&(w, to)| plan.feed[to] == w && is_in.insert(to))
                        .map(|l| l.1),
                );
                next += 1;
            }
            free
        };
        let islands = parts(&|n| is_dark[n]);
        let mut blobs = None;
        let mut alarm = None;
        let tries = |count: usize| count + 1;
        for (index, (nodes, roots)) in islands.iter().enumerate() {
            let print = |plan: &Forest| {
                let mut hasher = FxHasher::default();
                for &n in nodes {
                    (n, plan.feed[n]).hash(&mut hasher);
                    net.links[n].iter().for_each(|l| {
                        (gear[l.0].may_close, self.down_since[l.0].is_some()).hash(&mut hasher)
                    });
                }
                if nodes.iter().any(|&n| !plan.is_fed(n)) {
                    roots
                        .iter()
                        .for_each(|&root| (root, plan.room(root).min(1e9).round() as i64).hash(&mut hasher));
                }
                hasher.finish()
            };
            let mut seen = self.seen.get(&nodes[0]).copied().unwrap_or_default();
            let is_near = |w: &usize| net.ends[*w].iter().any(|end| nodes.contains(end));
            let is_new = |&n: &usize| self.sections[n].dark_at == now && self.sections[n].why == Why::Trip;
            let has_lost = |&n: &usize| self.plan.is_fed(n) && !plan.is_fed(n);
            let is_grave = self.shaken.iter().any(is_near) || nodes.iter().any(|n| is_new(n) || has_lost(n));
            if is_grave || print(&plan) != seen.print {
                let before = nodes.iter().filter(|&&n| plan.is_fed(n)).count();
                let alone = with_rivals(&islands[index..=index], 0, &plan);
                let could_fit =
                    |&n: &usize| !plan.is_fed(n) && roots.iter().any(|&root| coming.room(root) >= net.kw[n]);
                if is_grave || before > 0 || nodes.iter().any(could_fit) {
                    let effort = if is_grave { 20 } else { 3 };
                    self.search.improve(
                        &problem,
                        &mut plan,
                        &alone,
                        tries(effort * alone.len().min(60)),
                        1.0,
                    );
                    let is_new = is_grave || nodes.iter().filter(|&&n| plan.is_fed(n)).count() > before + 2;
                    if nodes.iter().any(|&n| !plan.is_fed(n)) && (is_new || before > 0) {
                        let free = with_rivals(&islands, index, &plan);
                        let effort = if is_new { 40 } else { 2 };
                        self.search.improve(
                            &problem,
                            &mut plan,
                            &free,
                            tries(effort * free.len().min(100)),
                            2.0,
                        );
                    }
                }
                seen.print = print(&plan);
            }
            let unfed_kw: f64 = nodes.iter().filter(|&&n| !plan.is_fed(n)).map(|&n| net.kw[n]).sum();
            if rules.moves > 0 && unfed_kw > MOVE_MARGIN_KW && (is_grave || seen.print != seen.print_at_move)
            {
                if is_grave || now >= seen.move_at + MOVE_LOOK_MS {
                    let blobs = blobs.get_or_insert_with(|| parts(&|n| is_dark[n] || is_movable[n]));
                    if let Some(own) = blobs.iter().position(|blob| blob.0.contains(&nodes[0])) {
                        let free = with_rivals(blobs, own, &plan);
                        if free.iter().any(|&n| is_movable[n]) {
                            let effort = if is_grave { 30 } else { 3 };
                            self.search.improve(
                                &problem,
                                &mut plan,
                                &free,
                                tries(effort * free.len().min(100)),
                                MOVE_MARGIN_KW,
                            );
                        }
                    }
                    seen.print = print(&plan);
                    (seen.print_at_move, seen.move_at) = (seen.print, now);
                } else {
                    alarm = Some(now + MOVE_LOOK_MS);
                }
            }
            self.seen.insert(nodes[0], seen);
        }
        self.plan = plan;
        self.shaken.clear();
        if let Some(at) = alarm {
            self.alarm((at / MOVE_LOOK_MS).floor() * MOVE_LOOK_MS + 0.5);
        }
    }
}

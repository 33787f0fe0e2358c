//! Holds, hot-line tags and automation off: each binds from when it is done until its end is asked for.

use super::{Broken, Decision, Promise, keep, lit};
use crate::Arena;
use larkspur_grid::{End, Position, Side};
use larkspur_lab::Circuit;
use larkspur_mesh::{Order, OrderId};

/// A bit for each section.
type Sections = u64;

#[derive(Clone, Copy, Hash)]
struct Request {
    to: usize,
    id: OrderId,
    order: Order,
    /// Its end has been asked for already.
    countermanded: bool,
}

#[derive(Clone, Hash)]
struct Hold {
    switch: usize,
    handle_down: bool,
    /// The handle darkened its section, or was pulled later and word of that has had time to arrive.
    locks_out: bool,
    /// The section that its opening darkened, for as long as that stays dark.
    fed: Option<usize>,
    /// The sections beyond that one, each with the way to it.
    further: Vec<(usize, Sections)>,
}

#[derive(Clone, Default, Hash)]
pub struct Holds {
    orders_given: u64,
    /// Those whose controllers have been down, slow or out of touch since all were last quiet.
    hindered: Sections,
    /// Orders that are not yet answered, oldest first.
    requests: Vec<Request>,
    holds: Vec<Hold>,
    tags: Vec<(usize, Side)>,
    /// The breakers of the feeders that have automation off.
    manual: Vec<usize>,
}

impl Holds {
    pub fn is_held(&self, switch: usize) -> bool {
        self.holds.iter().any(|hold| hold.switch == switch)
    }

    pub fn is_asked(&self, to: usize, order: Order) -> bool {
        self.requests
            .iter()
            .any(|request| (request.to, request.order, request.countermanded) == (to, order, false))
    }

    /// Requests to one switch are served in order.
    pub fn serving(&self, by: usize) -> Option<Order> {
        self.requests.iter().find(|request| request.to == by).map(|request| request.order)
    }

    pub fn asked(&mut self, to: usize, order: Order) -> OrderId {
        let ends = match order {
            Order::Release => Some(Order::Open),
            Order::HotLine(side, false) => Some(Order::HotLine(side, true)),
            Order::Automation(true) => Some(Order::Automation(false)),
            _ => None,
        };
        for request in &mut self.requests {
            request.countermanded |= request.to == to && Some(request.order) == ends;
        }
        self.tags.retain(|&(switch, side)| (switch, Order::HotLine(side, false)) != (to, order));
        self.manual.retain(|&breaker| (breaker, Order::Automation(true)) != (to, order));
        self.orders_given += 1;
        let id = OrderId(self.orders_given);
        self.requests.push(Request { to, id, order, countermanded: false });
        if matches!(order, Order::Close | Order::Release) {
            self.holds
                .iter_mut()
                .filter(|hold| hold.switch == to)
                .for_each(|hold| (hold.handle_down, hold.locks_out) = (false, false));
            self.drop_if_released(to);
        }
        id
    }

    pub fn served(&mut self, by: usize, id: OrderId, done: bool) {
        let Some(request) = self.requests.extract_if(.., |request| request.id == id).next() else { return };
        match request.order {
            _ if !done || request.countermanded => {}
            Order::Open => _ = self.bind(by),
            Order::Close => self.end(by),
            Order::HotLine(side, true) if !self.tags.contains(&(by, side)) => self.tags.push((by, side)),
            Order::Automation(false) if !self.manual.contains(&by) => self.manual.push(by),
            _ => {}
        }
    }

    pub fn killed(&mut self, by: usize) {
        self.requests.retain(|request| request.to != by);
    }

    /// Call it when a switch has opened for an operator.
    pub fn opened(&mut self, arena: &Arena, switch: usize, before: &Circuit, after: &Circuit) {
        self.hold_darkened(arena, switch, before, after);
        self.drop_if_released(switch);
    }

    pub fn handle_pulled(&mut self, arena: &Arena, switch: usize, before: &Circuit, after: &Circuit) {
        let hold = self.hold_darkened(arena, switch, before, after);
        hold.handle_down = true;
        hold.locks_out |= !lit(arena, after, before).is_empty();
    }

    /// Word of a hold may not get through these sections.
    pub fn hinder(&mut self, sections: impl Iterator<Item = usize>) {
        self.hindered = sections.fold(self.hindered, |hindered, section| hindered | 1 << section);
    }

    /// Every signal that can arrive has been acted on, and no switch is about to move.
    pub fn quiet(&mut self, still_hindered: impl Iterator<Item = usize>) {
        self.hindered = 0;
        self.hinder(still_hindered);
        for hold in &mut self.holds {
            hold.locks_out |= hold.handle_down && hold.fed.is_some_and(|fed| self.hindered & 1 << fed == 0);
        }
    }

    pub fn circuit_changed(&mut self, circuit: &Circuit) {
        let is_live = |section| circuit.is_live(End::Section(section));
        for hold in &mut self.holds {
            hold.fed.take_if(|fed| is_live(*fed));
            hold.further.retain(|&(section, _)| hold.fed.is_some() && !is_live(section));
        }
    }

    pub fn judge_close(
        &mut self,
        arena: &Arena,
        switch: usize,
        decision: Decision,
        lit: &[usize],
    ) -> Result<(), Broken> {
        let (id, asked) = (arena.switch_id(switch), decision.serving == Some(Order::Close));
        let held = decision.while_held && self.is_held(switch) && !asked;
        keep(Promise::Holds, held.then(|| format!("{id} closes while it is held")))?;
        let energizes =
            |&section: &usize| format!("{id} energizes {}, behind a hold", arena.section_id(section));
        for hold in self.holds.iter().filter(|hold| hold.switch != switch) {
            let fed = hold.fed.iter().find(|fed| lit.contains(fed) && (hold.locks_out || !asked));
            keep(Promise::Holds, fed.map(energizes))?;
            let further = hold
                .further
                .iter()
                .find(|(further, way)| lit.contains(further) && !asked && way & self.hindered == 0);
            keep(Promise::WordOfHold, further.map(|(further, _)| energizes(further)))?;
        }

        let mut tagged = self.tags.iter().filter_map(|&(at, side)| arena.grid.ends(at)[side].section());
        let tagged =
            tagged.find(|tagged| lit.contains(tagged) || arena.sections_at(switch).any(|at| at == *tagged));
        keep(
            Promise::HotLine,
            tagged.map(|at| format!("{id} closes into {}, which is tagged", arena.section_id(at))),
        )?;

        let is_manual = |&feeder: &usize| self.manual.contains(&arena.grid.feeders()[feeder].breaker);
        let manual = !asked && arena.grid.feeders_of(switch).iter().any(is_manual);
        keep(Promise::AutomationOff, manual.then(|| format!("{id} closes unasked, with automation off")))?;
        if asked {
            self.end(switch);
        }
        Ok(())
    }

    pub fn all_answered(&self, arena: &Arena) -> Result<(), Broken> {
        let how =
            |request: &Request| format!("{} never answers {:?}", arena.switch_id(request.to), request.order);
        keep(Promise::Answers, self.requests.first().map(how))
    }

    fn bind(&mut self, switch: usize) -> &mut Hold {
        let at = self.holds.iter().position(|hold| hold.switch == switch).unwrap_or_else(|| {
            self.holds.push(Hold {
                switch,
                handle_down: false,
                locks_out: false,
                fed: None,
                further: Vec::new(),
            });
            self.holds.len() - 1
        });
        &mut self.holds[at]
    }

    fn hold_darkened(
        &mut self,
        arena: &Arena,
        switch: usize,
        before: &Circuit,
        after: &Circuit,
    ) -> &mut Hold {
        let darkened = lit(arena, after, before);
        let hold = self.bind(switch);
        if let Some(fed) = arena.sections_at(switch).find(|section| darkened.contains(section)) {
            (hold.fed, hold.further) = (Some(fed), ways_from(arena, after, fed));
        }
        hold
    }

    fn drop_if_released(&mut self, switch: usize) {
        if self.is_asked(switch, Order::Release) {
            self.end(switch);
        }
    }

    fn end(&mut self, switch: usize) {
        self.holds.retain(|hold| hold.switch != switch || hold.handle_down);
    }
}

/// Each section that closed switches join to `fed`, with the sections from there to it.
fn ways_from(arena: &Arena, circuit: &Circuit, fed: usize) -> Vec<(usize, Sections)> {
    let mut ways = vec![(fed, 1 << fed)];
    let mut next = 0;
    while let Some(&(section, way)) = ways.get(next) {
        let closed = arena.boundary(section).filter(|&switch| circuit.position(switch) == Position::Closed);
        let onward = closed.flat_map(|switch| arena.sections_at(switch)).filter(|far| way & 1 << far == 0);
        ways.extend(onward.map(|far| (far, way | 1 << far)));
        next += 1;
    }
    ways
}

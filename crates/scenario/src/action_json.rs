//! Reads each action from its fields.

use crate::action::{Action, DiskState};
use crate::object::{Item, Object};
use larkspur_grid::{End, Holder, InputError, Kind, Label};

const MAX_KW: f64 = 1e9;
const MAX_TRIPS: u32 = 100;
/// IEEE 1547 lets no island last longer.
const MAX_ISLAND_MS: f64 = 2000.0;

type ReadAction = fn(&mut Object<'_>) -> Result<Action, InputError>;

pub(crate) const ACTIONS: &[(&str, ReadAction)] = &[
    ("fault", |o| {
        Ok(Action::Fault { section: o.need("section")?.section()?, trips: o.optional("trips", trips)? })
    }),
    ("repair", |o| Ok(Action::Repair { section: o.need("section")?.section()? })),
    ("source_off", |o| Ok(Action::SourceOff { source: o.need("source")?.source()? })),
    ("open", |o| Ok(Action::Open { switch: switch(o)? })),
    ("close", |o| Ok(Action::Close { switch: switch(o)? })),
    ("release", |o| Ok(Action::Release { switch: switch(o)? })),
    ("hand_open", |o| Ok(Action::HandOpen { switch: switch(o)? })),
    ("normalize", |o| Ok(Action::Normalize { switch: breaker(o)? })),
    ("transfer", transfer),
    ("tag", tag),
    ("untag", untag),
    ("automation_off", automation_off),
    ("automation_on", automation_on),
    ("advise_only", |o| Ok(Action::AdviseOnly { switch: breaker(o)? })),
    ("approve", |o| Ok(Action::Approve { switch: breaker(o)? })),
    ("trip", |o| Ok(Action::Trip { switch: switch(o)? })),
    ("blind", |o| Ok(Action::Blind { switch: switch(o)?, known: known(o)? })),
    ("flag_reset", |o| Ok(Action::FlagReset { switch: switch(o)? })),
    ("load", |o| {
        Ok(Action::Load { section: o.need("section")?.section()?, kw: o.need("kw")?.within(0.0, MAX_KW)? })
    }),
    ("solar", solar),
    ("dead_voltage_sensor", |o| {
        let section = o.need("section")?.section()?;
        let switch = on_boundary(&o.need("switch")?, section)?;
        Ok(Action::DeadVoltageSensor { switch, section, known: known(o)? })
    }),
    ("local", |o| Ok(Action::Local { switch: switch(o)? })),
    ("relay_tag", |o| Ok(Action::RelayTag { switch: switch(o)? })),
    ("bypass", |o| Ok(Action::Bypass { switch: switch(o)?, made_safe: made_safe(o)? })),
    ("unbypass", |o| Ok(Action::Unbypass { switch: switch(o)?, made_safe: made_safe(o)? })),
    ("jam", |o| Ok(Action::Jam { switch: switch(o)? })),
    ("sluggish", |o| Ok(Action::Sluggish { switch: switch(o)?, delay_ms: o.need("delay_ms")?.ms()? })),
    ("kill", kill),
    ("new_store", |o| Ok(Action::Store { switch: switch(o)?, is_old: false })),
    ("old_store", |o| Ok(Action::Store { switch: switch(o)?, is_old: true })),
    ("pause", |o| Ok(Action::Pause { switch: switch(o)? })),
    ("cut", |o| {
        Ok(Action::Cut { between: link(o)?, one_way: o.optional("one_way", Item::flag)? == Some(true) })
    }),
    ("slow", |o| Ok(Action::Slow { between: link(o)?, delay_ms: o.need("delay_ms")?.ms()? })),
    ("lossy", |o| {
        let (between, loss) = (link(o)?, o.need("loss")?.share()?);
        Ok(Action::Lossy { between, loss, burst_ms: o.optional("burst_ms", Item::ms)?.unwrap_or(0.0) })
    }),
    ("disk", disk),
];

fn switch(object: &mut Object<'_>) -> Result<usize, InputError> {
    object.need("switch")?.switch()
}

fn breaker(object: &mut Object<'_>) -> Result<usize, InputError> {
    let item = object.need("switch")?;
    let switch = item.switch()?;
    match item.grid().switches()[switch].kind {
        Kind::Breaker => Ok(switch),
        _ => Err(item.expected("a breaker")),
    }
}

fn transfer(object: &mut Object<'_>) -> Result<Action, InputError> {
    let (switch, item) = (switch(object)?, object.need("to")?);
    match item.switch()? {
        to if to == switch => Err(item.expected("another switch than the one that is to open")),
        to => Ok(Action::Transfer { switch, to }),
    }
}

/// `all` is a holder of its own, so it takes no other.
fn automation_off(object: &mut Object<'_>) -> Result<Action, InputError> {
    if all(object)? {
        return Ok(Action::AutomationOff { switch: switch(object)?, all: true });
    }
    let (switch, holder) = (breaker(object)?, object.optional("holder", label)?);
    let no_reclose = object.optional("no_reclose", |item| match item.flag()? {
        true if holder.is_none() => Err(item.expected("false, since no holder is named")),
        flag => Ok(flag),
    })? == Some(true);
    Ok(holder.map_or(Action::AutomationOff { switch, all: false }, |holder| Action::Stop {
        switch,
        holder,
        no_reclose,
    }))
}

fn automation_on(object: &mut Object<'_>) -> Result<Action, InputError> {
    let (switch, all) = (breaker(object)?, all(object)?);
    Ok(match if all { Holder::Unnamed } else { lifted_holder(object)? } {
        Holder::Unnamed => Action::AutomationOn { switch, all },
        holder => Action::Unstop { switch, holder },
    })
}

fn tag(object: &mut Object<'_>) -> Result<Action, InputError> {
    let (section, switch) = tagged(object)?;
    let holder = object.optional("holder", label)?.map_or(Holder::Unnamed, Holder::Named);
    Ok(Action::Tag { section, switch, holder })
}

fn untag(object: &mut Object<'_>) -> Result<Action, InputError> {
    let (section, switch) = tagged(object)?;
    Ok(Action::Untag { section, switch, holder: lifted_holder(object)? })
}

fn lifted_holder(object: &mut Object<'_>) -> Result<Holder, InputError> {
    let name = object.optional("holder", label)?;
    let chosen = object.optional("unknown_holders", |item| {
        Holder::chosen(name, item.flag()?).ok_or_else(|| item.expected("false, since a holder is named"))
    })?;
    Ok(chosen.or(name.map(Holder::Named)).unwrap_or(Holder::Unnamed))
}

pub(crate) fn label(item: &Item<'_>) -> Result<Label, InputError> {
    item.text()?.parse().map_err(|_| item.expected("a name of 1 to 40 bytes, with no space at either end"))
}

fn tagged(object: &mut Object<'_>) -> Result<(usize, Option<usize>), InputError> {
    let section = object.need("section")?.section()?;
    Ok((section, object.optional("switch", |item| on_boundary(item, section))?))
}

fn on_boundary(item: &Item<'_>, section: usize) -> Result<usize, InputError> {
    match item.switch()? {
        switch if item.grid().ends(switch).contains(&End::Section(section)) => Ok(switch),
        _ => Err(item.expected("a switch on the section's boundary")),
    }
}

fn solar(object: &mut Object<'_>) -> Result<Action, InputError> {
    let (section, item) = (object.need("section")?.section()?, object.need("kw")?);
    let der_kw = item.grid().sections()[section].der_kw;
    let beyond_der =
        |_| item.expected(&format!("a number from 0 to the section's der_kw, which is {der_kw}"));
    let kw = item.within(0.0, der_kw).map_err(beyond_der)?;
    let island_ms = object.optional("island_ms", |item| item.within(0.0, MAX_ISLAND_MS))?.unwrap_or(0.0);
    Ok(Action::Solar { section, kw, island_ms })
}

fn all(object: &mut Object<'_>) -> Result<bool, InputError> {
    Ok(object.optional("all", Item::flag)? == Some(true))
}

fn known(object: &mut Object<'_>) -> Result<bool, InputError> {
    Ok(object.optional("known", Item::flag)? == Some(true))
}

pub(crate) fn made_safe(object: &mut Object<'_>) -> Result<bool, InputError> {
    Ok(object.optional("made_safe", Item::flag)? == Some(true))
}

fn trips(item: &Item<'_>) -> Result<u32, InputError> {
    let trips = item.count().ok().and_then(|count| u32::try_from(count).ok());
    trips
        .filter(|trips| (1..=MAX_TRIPS).contains(trips))
        .ok_or_else(|| item.expected(&format!("a whole number from 1 to {MAX_TRIPS}")))
}

fn link(object: &mut Object<'_>) -> Result<[usize; 2], InputError> {
    let item = object.need("between")?;
    let between = item.pair(Item::switch)?;
    let (grid, [a, b]) = (item.grid(), between);
    // A bypass links the switches on either side of it.
    let may_be_bypassed =
        |it: usize| grid.is_normally_closed(it) && grid.switches()[it].kind != Kind::Breaker;
    let is_across =
        a != b && grid.neighbours(a).into_iter().any(|it| may_be_bypassed(it) && grid.are_neighbours(it, b));
    if !grid.are_neighbours(a, b) && !is_across {
        return Err(item.expected("two switches that share a section or a source, or would after a bypass"));
    }
    Ok(between)
}

fn kill(object: &mut Object<'_>) -> Result<Action, InputError> {
    let switch = switch(object)?;
    let disk = object.optional("disk", Item::word)?.unwrap_or_default();
    let clock_back_ms = object.optional("clock_back_ms", Item::ms)?.unwrap_or(0.0);
    Ok(Action::Kill { switch, disk, clock_back_ms })
}

fn disk(object: &mut Object<'_>) -> Result<Action, InputError> {
    let (switch, state) = (switch(object)?, object.need("state")?.word()?);
    let delay_ms = match state {
        DiskState::Slow => object.need("delay_ms")?.ms()?,
        DiskState::Full => object.optional("delay_ms", Item::ms)?.unwrap_or(0.0),
    };
    Ok(Action::Disk { switch, state, delay_ms })
}

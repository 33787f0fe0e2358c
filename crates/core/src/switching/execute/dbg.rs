use super::*;
use std::sync::LazyLock;
static ON: LazyLock<bool> = LazyLock::new(|| std::env::var("DBG").is_ok());
thread_local!(static LAST: std::cell::RefCell<std::collections::HashMap<String, String>> = Default::default());
impl Executor {
    pub(super) fn dbg(&self, at: &Situation) {
        if !*ON { return; }
        let mut s = format!("{:?}", at.stance());
        for job in self.jobs() {
            match job.role {
                Role::Close { estimate, .. } => s += &format!(" JClose({})", estimate.watts / 1000),
                Role::Cut => s += " JCut",
                _ => {}
            }
            if job.from.is_none() { s += &format!(" PLAN{:x}:{:?}:y{}", job.heading.plan & 255, job.heading.purpose, job.yield_tenths); }
        }
        if at.stance() == Stance::Open {
            for side in Side::BOTH {
                if at.is_live(side) { s += " live"; }
                if at.leads(side) { s += &format!(" key({:?})", at.draw(side).map(|d| (d.watts / 1000, d.blocks.bits())).unwrap_or_default()); }
                if let Some(r) = at.room(side) { s += &format!(" room={r:?}").replace("000)", "k)"); }
            }
            if let Some(c) = self.closer {
                s += if c.intent.is_ordered() { " OP" } else { " auto" };
                if let Some((n, w)) = c.failure { s += &format!(" FAIL({} {})", n.watts / 1000, if let Why::Short(k, l) = w { format!("{l:?}{}", if k == at.name() {"@self"} else {""}) } else { format!("{w:?}") }); }
            }
            if let Some(b) = at.lock.booking() {
                if let Some(a) = b.ask { s += &format!(" ask#{}({} {:?})", a.id, a.need.watts / 1000, a.terms); }
                if let Some(a) = b.allowed() { s += &format!(" has({})", a.watts / 1000); }
            }
        } else if let Some(fed) = at.lock.feeds() && std::env::var("DBG").unwrap().split(',').any(|it| it == "all" || it == at.slice().edge().id.to_string()) {
            s += &format!(" Q draw={:?} rating={} flow={} {:?} conn={:?}", at.draw(fed).map(|d| d.watts / 1000), at.lock.site().lines[fed].rating_watts / 1000, at.reading.power_into(fed).as_load() / 1000, at.escrow(fed), at.lock.forecast(fed).relief);
            for side in Side::BOTH { s += " |"; for m in at.section(side).members.iter() { for a in &m.status.asks { s += &format!(" #{}:{}+{}{:?}", a.id, a.need.watts / 1000, a.more_watts / 1000, a.terms); } } }
        }
        let id = at.slice().edge().id.to_string();
        LAST.with_borrow_mut(|last| if last.get(&id) != Some(&s) { eprintln!("D {} {id} {s}", at.clock.now.0 / 1000); last.insert(id, s); });
    }
}

//! Counts and knobs for trials.
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::OnceLock;
thread_local! {
    pub static SECOND: Cell<Option<usize>> = const { Cell::new(None) };
    pub static LAST: RefCell<String> = const { RefCell::new(String::new()) };
    static COUNTS: RefCell<BTreeMap<String, [u64; 3]>> = const { RefCell::new(BTreeMap::new()) };
}
pub fn on() -> bool { static ON: OnceLock<bool> = OnceLock::new(); *ON.get_or_init(|| std::env::var("COUNT").is_ok()) }
pub fn count(name: impl FnOnce() -> String) {
    if on() && let Some(s) = SECOND.get() {
        COUNTS.with_borrow_mut(|c| { let e = c.entry(name()).or_default(); e[0] += 1; e[1] += u64::from((3..11).contains(&s)); e[2] += u64::from(s >= 17); });
    }
}
pub fn take() -> BTreeMap<String, [u64; 3]> { SECOND.set(None); COUNTS.take() }
pub fn dump() { COUNTS.with_borrow_mut(|c| { for (k, v) in std::mem::take(c) { eprintln!("COUNT {k} {} {} {}", v[0], v[1], v[2]); } }); SECOND.set(None); }
#[macro_export]
macro_rules! knob { ($n:literal, $d:expr) => {{ static K: std::sync::OnceLock<u64> = std::sync::OnceLock::new(); *K.get_or_init(|| std::env::var($n).map_or($d, |v| v.parse().unwrap())) }} }

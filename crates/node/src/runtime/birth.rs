//! When this process began, which on a slow or busy computer is well before its `main`.

use crate::clock;
use larkspur_mesh::Time;
use std::time::Duration;

/// On the steady clock. It is unknown where /proc is hidden.
pub fn of_process() -> Option<Time> {
    let stat = std::fs::read_to_string("/proc/self/stat").ok()?;
    // The 22nd field. The second is the program's name, in brackets, and may hold anything.
    let ticks: u64 = stat.rsplit_once(')')?.1.split_whitespace().nth(19)?.parse().ok()?;
    let since_boot = Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second());
    let age = clock::boottime() - (Time(0) + since_boot);
    Some(Time(clock::steady().0.saturating_sub(age.as_micros() as u64)))
}

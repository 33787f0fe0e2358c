//! What Linux says that a process has used.

use crate::tally::Turns;
use nix::time::clock_getcpuclockid;
use nix::unistd::Pid;
use rustc_hash::FxHashMap;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

pub fn cpu_us(pid: i32) -> u64 {
    let used = clock_getcpuclockid(Pid::from_raw(pid)).and_then(|clock| clock.now());
    used.map_or(0, |used| Duration::from(used).as_micros() as u64)
}

/// Those of its main thread, even if it has ended. None on a kernel that doesn't count them.
pub fn turns(pid: i32) -> Option<Turns> {
    let text = fs::read_to_string(format!("/proc/{pid}/schedstat")).ok()?;
    let mut figures = text.split_whitespace().skip(1).flat_map(str::parse);
    Some(Turns { waited: Duration::from_nanos(figures.next()?), count: figures.next()? })
}

pub fn proportional_memory_kib(pid: i32) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
    text.lines().find_map(|line| line.strip_prefix("Pss:"))?.split_whitespace().next()?.parse().ok()
}

/// Each UDP socket that has had no room for a datagram, and how often.
pub fn socket_drops() -> FxHashMap<SocketAddr, u64> {
    let parse = |line: &str| {
        let mut fields = line.split_whitespace();
        let (ip, port) = fields.nth(1)?.split_once(':')?;
        let drops = fields.next_back()?.parse().ok().filter(|&drops| drops > 0)?;
        let ip = Ipv4Addr::from(u32::from_str_radix(ip, 16).ok()?.to_ne_bytes());
        Some(((ip, u16::from_str_radix(port, 16).ok()?).into(), drops))
    };
    fs::read_to_string("/proc/net/udp").unwrap_or_default().lines().filter_map(parse).collect()
}

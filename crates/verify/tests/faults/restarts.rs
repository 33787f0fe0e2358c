//! A restart repeats a verdict that stands.

use crate::play::grid;
use crate::story::{Gear, story};

#[test]
fn a_restart_repeats_the_verdict_on_a_fault_whose_outage_generation_put_off() {
    let switches = "BA N a1 5000; A1 a1 a2; A2 a2 a3";
    let mut grid = grid("N", "a1 100; a2 100; a3 100", switches);
    grid["sections"][2]["der_kw"] = 300.into();
    for gear in [Gear::Direct, Gear::Logged] {
        for seed in 0..20 {
            let script = "0 solar section=a3 kw=300 island_ms=1000; 3000 fault section=a2; 12000 kill switch=A1 for_ms=500";
            assert_eq!(story(&grid, gear, seed, script, 20_000).located(), ["a2"; 2], "{gear:?} {seed}");
        }
    }
}

//! `run`, `cluster` and `host`, on real processes. The tests wait for outcomes and assert no deadline, so a slow
//! machine only makes them slow. Those marked `ignore` need a machine that keeps up, and `.ci/checks/rig.sh` runs them.

mod answers;
mod cluster;
mod growth;
mod hard_cases;
mod leftovers;
mod many_hosts;
mod scenario_events;
mod storms;
mod support;

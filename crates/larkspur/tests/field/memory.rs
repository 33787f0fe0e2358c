use crate::rack::{NODE, Rack};
use std::process::Command;

#[test]
#[cfg(target_env = "gnu")]
fn a_controller_turns_off_the_allocators_caches_itself_and_keeps_its_users_settings() {
    let mut rack = Rack::provisioned();
    let (mut command, own) = (Command::new(NODE), "glibc.malloc.perturb=0");
    rack.start_as("N1", command.args(rack.launch("N1").to_arguments()).env("GLIBC_TUNABLES", own));
    rack.await_ready("N1");
    let environment = std::fs::read(format!("/proc/{}/environ", rack.running["N1"].id())).unwrap();
    let environment = String::from_utf8_lossy(&environment);
    assert!(environment.contains("glibc.malloc.tcache_count=0") && environment.contains(own));
}

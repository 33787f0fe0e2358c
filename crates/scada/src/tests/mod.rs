mod clock;
mod outbox;
mod station;

use crate::station::Master;
use larkspur_mesh::Time;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

/// Connection `id`, from a host of its own.
const fn master(id: u8) -> Master {
    Master { id: id as u64, address: IpAddr::V4(Ipv4Addr::new(127, 0, 0, id)), may_command: true }
}

fn second(second: u64) -> Time {
    Time(0) + Duration::from_secs(second)
}

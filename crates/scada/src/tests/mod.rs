mod event_file;
mod outbox;
mod station;

use crate::masters::Master;
use crate::substation::Substation;
use larkspur_grid::Key;
use larkspur_mesh::{Secret, Time};
use larkspur_operator::{Contact, Roster};
use std::time::Duration;

/// Connection `id`, from a host of its own.
pub fn master(id: u8) -> Master {
    let (address, holder) = ([127, 0, 0, id].into(), "SCADA".parse().unwrap());
    Master { id: id.into(), address, name: None, holder, may_command: true, shares_holder: false }
}

pub fn named(id: u8, name: &str) -> Master {
    Master { name: name.parse().ok(), holder: name.parse().unwrap(), ..master(id) }
}

pub fn substation(controllers: &[Contact]) -> Substation {
    Substation::new("North", Roster::new(controllers.into()), None).unwrap()
}

pub fn contact(id: &str) -> Contact {
    let (address, sources) = (([127, 0, 0, 1], 1).into(), ["North"; 2].map(String::from));
    let sections = ["North".into(), format!("{id} load")];
    Contact {
        id: id.into(),
        key: Key::of(id),
        address,
        secret: Secret([0; 32]),
        badge: None,
        sections,
        sources,
    }
}

fn second(second: u64) -> Time {
    Time(0) + Duration::from_secs(second)
}

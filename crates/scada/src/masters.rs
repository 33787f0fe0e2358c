//! Who a connection is, and what it may do. Neither protocol names a master, so the gateway's settings do.

use crate::Error;
use larkspur_grid::Label;
use std::collections::BTreeSet;
use std::net::IpAddr;

/// What a connection can show.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Identity {
    Address(IpAddr),
    /// In DER.
    Certificate(Vec<u8>),
}

/// One master, with its standbys.
#[derive(Clone)]
pub struct NamedMaster {
    /// Its place among the events is kept under this.
    pub name: Label,
    /// Of the tags that it hangs and lifts.
    pub holder: Label,
    /// A connection that shows any of these is this master.
    pub identities: Vec<Identity>,
}

/// Who may give commands.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Commander {
    Named(Label),
    Showing(Identity),
}

/// One connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Master {
    /// Tells it from every other connection.
    pub id: u64,
    pub address: IpAddr,
    /// None for a client that the settings don't name. It has no place among the events.
    pub name: Option<Label>,
    pub holder: Label,
    pub may_command: bool,
    /// Another master that may command has the same holder, so either could lift the other's tag.
    pub shares_holder: bool,
}

pub struct Masters {
    named: Vec<NamedMaster>,
    commanders: Vec<Commander>,
    /// Of every client that has no name.
    default_holder: Label,
}

impl Masters {
    pub fn new(
        named: Vec<NamedMaster>,
        commanders: Vec<Commander>,
        default_holder: Label,
    ) -> Result<Self, Error> {
        for (place, master) in named.iter().enumerate() {
            let name = master.name.as_str();
            for other in &named[..place] {
                if other.name == master.name {
                    return Err(Error::Invalid(format!("two masters are named {name:?}")));
                }
                if other.identities.iter().any(|it| master.identities.contains(it)) {
                    let other = other.name.as_str();
                    return Err(Error::Invalid(format!(
                        "the masters {other:?} and {name:?} share an address or a certificate"
                    )));
                }
            }
        }
        for commander in &commanders {
            if let Commander::Named(name) = commander
                && !named.iter().any(|master| master.name == *name)
            {
                let name = name.as_str();
                return Err(Error::Invalid(format!(
                    "{name:?} is no IP address, and no master has that name"
                )));
            }
        }
        Ok(Self { named, commanders, default_holder })
    }

    /// A certificate outranks an address.
    pub fn recognize(&self, id: u64, address: IpAddr, certificate: Option<Vec<u8>>) -> Master {
        let mut shown = Vec::from_iter(certificate.map(Identity::Certificate));
        shown.push(Identity::Address(address));
        let named = shown.iter().find_map(|identity| self.showing(identity));
        let name = named.map(|master| master.name);
        let holder = named.map_or(self.default_holder, |master| master.holder);
        let may_command = self.commanders.iter().any(|commander| match commander {
            Commander::Named(allowed) => name == Some(*allowed),
            Commander::Showing(identity) => shown.contains(identity),
        });
        Master { id, address, name, holder, may_command, shares_holder: self.is_shared(holder) }
    }

    pub fn holders(&self) -> BTreeSet<Label> {
        self.named.iter().map(|master| master.holder).chain([self.default_holder]).collect()
    }

    /// Whether more than one master that may command has this holder.
    pub fn is_shared(&self, holder: Label) -> bool {
        let mut users = BTreeSet::new();
        for commander in &self.commanders {
            let named = match commander {
                Commander::Named(name) => self.named.iter().find(|master| master.name == *name),
                Commander::Showing(identity) => self.showing(identity),
            };
            if named.map_or(self.default_holder, |master| master.holder) == holder {
                users.insert(named.map_or(commander.clone(), |master| Commander::Named(master.name)));
            }
        }
        users.len() > 1
    }

    fn showing(&self, identity: &Identity) -> Option<&NamedMaster> {
        self.named.iter().find(|master| master.identities.contains(identity))
    }
}

impl std::fmt::Display for Master {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.name {
            Some(name) => write!(f, "{:?} at {}", name.as_str(), self.address),
            None => write!(f, "{}", self.address),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn label(text: &str) -> Label {
        text.parse().unwrap()
    }

    fn host(number: u8) -> IpAddr {
        [127, 0, 0, number].into()
    }

    fn named(name: &str, holder: &str, identities: &[Identity]) -> NamedMaster {
        NamedMaster { name: label(name), holder: label(holder), identities: identities.into() }
    }

    #[test]
    fn a_certificate_outranks_an_address_and_takes_none_of_that_masters_rights() {
        let east = named("East", "East", &[Identity::Address(host(1))]);
        let west = named("West", "West", &[Identity::Certificate(vec![7])]);
        let masters =
            Masters::new(vec![east, west], vec![Commander::Named(label("East"))], label("SCADA")).unwrap();
        let seen = [(1, None), (1, Some(vec![7])), (2, Some(vec![8]))]
            .map(|(at, certificate)| masters.recognize(0, host(at), certificate))
            .map(|it| (it.name, it.holder, it.may_command));
        assert_eq!(seen[0], (Some(label("East")), label("East"), true));
        assert_eq!(seen[1], (Some(label("West")), label("West"), false));
        assert_eq!(seen[2], (None, label("SCADA"), false));
    }

    #[test]
    fn two_commanders_share_a_holder_unless_they_are_one_master_or_one_has_its_own() {
        let both = [1, 2].map(|number| Identity::Address(host(number)));
        for (named, is_shared) in [
            (vec![], true),
            (vec![named("127.0.0.1", "SCADA", &both[..1])], true),
            (vec![named("127.0.0.1", "SCADA", &both)], false),
            (vec![named("West", "West", &both[1..])], false),
        ] {
            let masters = Masters::new(named, both.clone().map(Commander::Showing).into(), label("SCADA"));
            assert_eq!(masters.unwrap().recognize(0, host(1), None).shares_holder, is_shared);
        }
    }

    #[test]
    fn masters_that_cannot_be_told_apart_and_a_misspelt_name_are_refused() {
        let at = |name, number| named(name, name, &[Identity::Address(host(number))]);
        for (named, commander, error) in [
            (vec![at("East", 1), at("East", 2)], "East", "two masters are named"),
            (vec![at("East", 1), at("West", 1)], "East", "share an address"),
            (vec![at("East", 1)], "Eest", "no master has that name"),
        ] {
            let masters = Masters::new(named, vec![Commander::Named(label(commander))], label("SCADA"));
            assert!(masters.err().unwrap().to_string().contains(error));
        }
    }
}

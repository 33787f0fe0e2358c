//! Whose calls a controller takes, and what each may ask.

use larkspur_files::folder::Links;
use larkspur_grid::{Key, Reason};
use larkspur_mesh::{Order, Refusal, Secret};
use larkspur_operator::wire::{self, CALL, Call};
use larkspur_operator::{Badge, Request, Role};
use std::collections::BTreeSet;
use std::time::Duration;

pub struct Gate {
    secrets: Vec<Secret>,
    revoked: BTreeSet<u64>,
    /// Why it can't yet tell which keys are revoked.
    pub doubt: Option<Refusal>,
}

/// As a rule a neighbour answers long before this, and the caller's next repeat is taken.
const NEIGHBOURS_ANSWER_IN: Duration = Duration::from_secs(3);

/// What becomes of a new order that comes with a key.
pub enum Admission {
    Taken,
    NotYet,
    Refused(Refusal),
}

impl Gate {
    pub fn of(links: &Links, revoked: &BTreeSet<u64>) -> Self {
        Self { secrets: links.operator_secrets().collect(), revoked: revoked.clone(), doubt: None }
    }

    /// The key may have been revoked while the controller was down. A tag is hung all the same, since a crew may be waiting.
    /// So is any other order that can only protect, once the neighbours have had time to tell of a revocation and none has.
    pub fn admit(&self, order: Order, since_start: Duration) -> Admission {
        let hangs_a_tag = matches!(order.tag(), Some((_, true, _)));
        match &self.doubt {
            Some(_) if hangs_a_tag => Admission::Taken,
            Some(_) if since_start < NEIGHBOURS_ANSWER_IN => Admission::NotYet,
            Some(doubt) if order.is_guard() && doubt.reason == Reason::Unreachable => Admission::Taken,
            Some(refusal) => Admission::Refused(refusal.clone()),
            None => Admission::Taken,
        }
    }

    #[cfg(test)]
    pub fn with(secret: Secret) -> Self {
        Self { secrets: vec![secret], revoked: BTreeSet::new(), doubt: None }
    }

    /// A genuine call, and the secret that sealed it. A revoked key is not even told "refused", since its call may repeat
    /// an order that was carried out.
    pub fn open(&self, controller: Key, datagram: &[u8]) -> Option<(Call, Secret)> {
        let badge = wire::badge_of(datagram);
        if badge.is_some_and(|badge| self.revoked.contains(&badge.serial)) {
            return None;
        }
        let mut secrets = self.secrets.iter().map(|own| badge.map_or(*own, |badge| badge.secret(own)));
        secrets.find_map(|secret| Some((wire::open(CALL, controller, &secret, datagram)?, secret)))
    }
}

pub fn permit(Badge { name, role, .. }: Badge, request: Request) -> Result<(), Refusal> {
    let is_allowed = match request {
        // Whoever can push a folder can choose the controller's secrets, and a hail is only for a bypass, which is a push.
        Request::Push(_) | Request::Survey(_, Some(_)) => false,
        Request::Revoke(_) | Request::Revocations(_) => false,
        Request::Order(..) | Request::DoneElsewhere(..) => role == Role::Operator,
        Request::Status
        | Request::View
        | Request::Slice
        | Request::Log(_)
        | Request::Ping
        | Request::Canvass(_)
        | Request::Update(..)
        | Request::Survey(_, None)
        | Request::Clock
        | Request::Found(_)
        | Request::Annals { .. } => true,
    };
    is_allowed.then_some(()).ok_or_else(|| Refusal {
        reason: Reason::Unsafe,
        detail: format!("The key of {:?} has the role {role}, which may not do this.", name.as_str()),
    })
}

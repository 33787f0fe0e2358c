//! Select before operate.

use crate::asdu::{Unit, time_of_tag};
use crate::station::Master;
use crate::{Kind, Point};
use iec104::cot::Cot;
use iec104::types::commands::Dco;
use iec104::types::information_elements::{Dpi, SelectExecute};
use iec104::types::time::Cp56Time2a;
use jiff::{SignedDuration, Timestamp};
use larkspur_files::notice;
use larkspur_grid::{Key, Position};
use larkspur_mesh::{Order, Time};
use larkspur_operator::FirstAsked;
use larkspur_operator::watch::{Errand, position_code};
use std::collections::HashMap;
use std::time::Duration;

const SELECTION_LASTS: Duration = Duration::from_secs(20);
/// A time tag is there so that a command which the network has delayed is not carried out.
const TAG_WITHIN: SignedDuration = SignedDuration::from_secs(10);

pub struct Command<'a> {
    pub from: Master,
    pub switch: Key,
    pub request: &'a Unit,
    pub qualifier: &'a Dco,
    pub tag: Option<&'a Cp56Time2a>,
    /// This master may command, it means to, and the controller answers.
    pub allowed: bool,
}

#[derive(Default)]
pub struct Commands(HashMap<Key, Stage>);

enum Stage {
    /// `heirs` have started since. The selector's connection may have died unnoticed, so any of them may take over.
    Selected {
        by: Master,
        to: Position,
        at: FirstAsked,
        until: Time,
        heirs: Vec<Master>,
    },
    Executing {
        to: Position,
        request: Unit,
    },
}

impl Commands {
    pub fn handle(&mut self, now: Time, command: Command) -> (Unit, Option<Errand>) {
        let Command { from, switch, request, qualifier, tag, allowed } = command;
        self.0.retain(|_, stage| !matches!(stage, Stage::Selected { until, .. } if *until <= now));
        // Whatever a master sends next uses up its selection.
        let selected = match self.0.get(&switch) {
            Some(&Stage::Selected { by, to, at, .. }) if by == from => {
                self.0.remove(&switch).and(Some((to, at)))
            }
            _ => None,
        };
        if request.cause() == Some(Cot::Deactivation) {
            return (request.mirror(Cot::DeactivationConfirmation, selected.is_some()), None);
        }
        let confirm = |positive| request.mirror(Cot::ActivationConfirmation, positive);
        let (to, order) = match qualifier.dcs {
            Dpi::Off => (Position::Open, Order::Open),
            Dpi::On => (Position::Closed, Order::Close),
            Dpi::Indeterminate | Dpi::Invalid => return (confirm(false), None),
        };
        let is_free = match self.0.get(&switch) {
            None => true,
            Some(Stage::Selected { heirs, .. }) => heirs.contains(&from),
            Some(Stage::Executing { .. }) => false,
        };
        if !allowed || !is_free || !tag.is_none_or(|tag| is_timely(from, tag)) {
            return (confirm(false), None);
        }
        match (qualifier.se, selected) {
            (SelectExecute::Select, _) => {
                let (at, until) = (FirstAsked::now(), now + SELECTION_LASTS);
                self.0.insert(switch, Stage::Selected { by: from, to, at, until, heirs: vec![] });
                (confirm(true), None)
            }
            (SelectExecute::Execute, Some((selected, at))) if selected == to => {
                self.0.insert(switch, Stage::Executing { to, request: request.clone() });
                // A close may end only the holds that stood at its select. An open outranks every close until now.
                let asked = if order == Order::Close { at } else { FirstAsked::now() };
                (confirm(true), Some(Errand { switch, order, asked }))
            }
            (SelectExecute::Execute, _) => (confirm(false), None),
        }
    }

    /// Whether this is the position that a command under way asked for.
    pub fn explain(&self, point: Point, code: Option<u32>) -> bool {
        point.kind == Kind::Position
            && matches!(self.0.get(&point.of), Some(&Stage::Executing { to, .. }) if code == Some(position_code(to)))
    }

    /// The termination of the command that led to this order.
    pub fn terminate(&mut self, switch: Key, done: bool) -> Option<Unit> {
        let Stage::Executing { request, .. } = self.0.remove(&switch)? else { return None };
        Some(request.mirror(Cot::ActivationTermination, done))
    }

    pub fn start(&mut self, master: Master) {
        for stage in self.0.values_mut() {
            if let Stage::Selected { heirs, .. } = stage {
                heirs.push(master);
            }
        }
    }

    pub fn forget(&mut self, master: Master) {
        self.0.retain(|_, stage| match stage {
            Stage::Selected { by, heirs, .. } => {
                heirs.retain(|&heir| heir != master);
                *by != master
            }
            Stage::Executing { .. } => true,
        });
    }
}

fn is_timely(from: Master, tag: &Cp56Time2a) -> bool {
    let (now, sent) = (Timestamp::now(), time_of_tag(tag));
    let timely = sent.is_some_and(|sent| now.duration_since(sent).abs() <= TAG_WITHIN);
    if !timely {
        let sent = sent.map_or("invalid".into(), |sent| format!("{sent:.0}"));
        notice!("Refused a command from {}: its time tag is {sent}, and it is now {now:.0}.", from.address);
    }
    timely
}

//! Carries out the masters' commands, as `ask` would.

use crate::commands::{Control, Instruction};
use crate::kind::Verb;
use crate::masters::Master;
use larkspur_files::notice;
use larkspur_grid::Holder;
use larkspur_mesh::{Order, Time};
use larkspur_operator::inquiry::{Console, OrdersReport};
use larkspur_operator::watch::{Errand, Field, Termination};
use larkspur_operator::{Client, Error, OperatorName, Roster};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc::UnboundedSender;

const PATIENCE: Duration = Duration::from_secs(10);
/// A whole feeder's switching may take 30 s.
const PATIENCE_WITH_A_FEEDER: Duration = Duration::from_secs(35);

#[derive(Clone)]
pub struct Orders {
    pub roster: Arc<Roster>,
    /// Takes how each ended. The end of an open or a close is the field's news instead.
    pub endings: UnboundedSender<(Control, Termination)>,
}

impl Orders {
    /// `id` is the switch's or the section's.
    pub fn give(&self, now: Time, field: &mut Field, id: &str, instruction: Instruction) {
        let Instruction { from, control: control @ (switch, verb), on, asked } = instruction;
        // The field follows a move to its end, so that the new position is told first.
        if let (Verb::Command, Some(order)) = (verb, to_switch(verb, on)) {
            return field.order(now, Errand { switch, order, asked, by: signature(from) });
        }
        let (orders, id) = (self.clone(), id.to_owned());
        tokio::task::spawn_blocking(move || {
            let report = orders.ask(&id, instruction);
            match &report {
                Ok(report) if report.done => {}
                Ok(report) => notice!("{}", report.to_string().trim_end()),
                Err(error) => notice!("{id:?}: {error}"),
            }
            orders.endings.send((control, termination(&report)))
        });
    }

    fn ask(
        &self,
        id: &str,
        Instruction { from, control: (_, verb), on, asked }: Instruction,
    ) -> Result<OrdersReport, Error> {
        let patience =
            if matches!(verb, Verb::Approve | Verb::Normalize) { PATIENCE_WITH_A_FEEDER } else { PATIENCE };
        let mut console = Console::new(self.roster.clone(), patience)?.signed(signature(from)).dated(asked);
        let (order_id, holder) = (Client::fresh_order_id(), Holder::Named(from.holder));
        match (to_switch(verb, on), verb) {
            (Some(order), _) => console.order(&console.contact(Some(id))?, order_id, order),
            (None, Verb::Tag) if on => console.tag(id, None, order_id, holder, None),
            (None, Verb::Tag) => console.untag(id, None, order_id, holder),
            (None, Verb::Stop | Verb::StopReclosing) if on => console.stop(
                &console.contact(Some(id))?,
                order_id,
                from.holder,
                None,
                verb == Verb::StopReclosing,
            ),
            (None, Verb::Stop) => console.lift_stop(&console.contact(Some(id))?, order_id, holder),
            (None, _) => console.order_for_section(id, None, order_id, Order::Repaired),
        }
    }
}

/// What the controllers log as the order's giver.
fn signature(master: Master) -> OperatorName {
    let name = master.name.map_or("SCADA".into(), |name| format!("SCADA {}", name.as_str()));
    name.parse().expect("a label is shorter than a name may be")
}

fn termination(report: &Result<OrdersReport, Error>) -> Termination {
    match report {
        Ok(report) if report.done => Termination::Done,
        // A member that had no tag to lift counts as done.
        Ok(report) if report.orders.iter().all(|order| matches!(order.outcome, "done" | "refused")) => {
            Termination::Refused
        }
        // These come before any order has gone out.
        Err(Error::Socket(_) | Error::Input(_) | Error::Invalid(_)) => Termination::Refused,
        _ => Termination::Unknown,
    }
}

/// None for an order about a section, or one that has a holder.
fn to_switch(verb: Verb, on: bool) -> Option<Order> {
    match verb {
        Verb::Command => Some(if on { Order::Close } else { Order::Open }),
        Verb::Release => Some(Order::Release),
        Verb::Automation => Some(Order::Automation(on)),
        Verb::Advise => Some(Order::AdviseOnly),
        Verb::Approve => Some(Order::Approve),
        Verb::Normalize => Some(Order::Normalize),
        Verb::Tag | Verb::Repaired | Verb::Stop | Verb::StopReclosing => None,
    }
}

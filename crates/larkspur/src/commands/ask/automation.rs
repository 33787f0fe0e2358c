//! `ask automation`: a feeder's setting, and its holders' stops.

use super::Id;
use crate::output::text_or_json;
use larkspur_grid::{Holder, Label};
use larkspur_mesh::{Order, OrderId};
use larkspur_operator::inquiry::{Console, OrdersReport};
use larkspur_operator::{Contact, Error};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    mode: Mode,
    /// May be left out if DIR is one controller's folder
    #[arg(value_name = "BREAKER")]
    breakers: Vec<String>,
    /// Set it on every feeder, and name the controllers that don't confirm it. Those that only advise are left so
    #[arg(long, conflicts_with_all = ["breakers", "id", "holder", "reference", "no_reclose", "unknown_holders"])]
    all: bool,
    /// With `off`, set this holder's stop. With `on`, lift it. The feeder stays off until every stop is lifted
    #[arg(long, value_name = "NAME")]
    holder: Option<Label>,
    /// The stop's work order, or its cause
    #[arg(long = "ref", value_name = "TEXT", requires = "holder")]
    reference: Option<Label>,
    /// With `off`, block reclosing too. It is done only once every recloser of the feeder has confirmed that
    #[arg(long, requires = "holder")]
    no_reclose: bool,
    /// With `on`, lift the stop whose holders have been lost. Everybody who may have held it must agree
    #[arg(long, conflicts_with = "holder")]
    unknown_holders: bool,
    #[command(flatten)]
    id: Id,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Mode {
    /// Isolate and restore
    On,
    /// Isolate, and close nothing
    Off,
    /// Locate and plan, and move nothing until it is approved
    Advise,
}

impl Mode {
    fn order(self) -> Order {
        match self {
            Mode::On => Order::Automation(true),
            Mode::Off => Order::Automation(false),
            Mode::Advise => Order::AdviseOnly,
        }
    }
}

impl Args {
    pub fn check(&self) -> miette::Result<()> {
        let (mode, has_holder) = (self.mode, self.holder.is_some());
        miette::ensure!(
            mode != Mode::Advise || !has_holder,
            "--holder goes with `on` or `off`, and not with `advise`"
        );
        miette::ensure!(mode == Mode::On || !self.unknown_holders, "--unknown-holders goes only with `on`");
        miette::ensure!(mode == Mode::Off || self.reference.is_none(), "--ref goes only with `off`");
        miette::ensure!(mode == Mode::Off || !self.no_reclose, "--no-reclose goes only with `off`");
        Ok(())
    }

    /// A wrong name gives no order at all. A breaker that doesn't answer keeps it from no other.
    pub fn give(&self, console: Console, json: bool) -> Result<(String, bool), Error> {
        let (mut console, id) = (self.id.date(console), self.id.or_fresh());
        if self.all {
            let report = console.set_automation_everywhere(id, self.mode.order());
            return Ok((text_or_json(&report, json), report.done));
        }
        let report = match self.breakers.as_slice() {
            [] | [_] => {
                let breaker = console.contact(self.breakers.first().map(String::as_str))?;
                self.give_to(&mut console, &breaker, id)?
            }
            names => {
                let breakers =
                    names.iter().map(|name| console.contact(Some(name))).collect::<Result<Vec<_>, _>>()?;
                OrdersReport::of_each(id, breakers.iter().map(|it| (it, self.give_to(&mut console, it, id))))
            }
        };
        Ok((text_or_json(&report, json), report.done))
    }

    fn give_to(&self, console: &mut Console, breaker: &Contact, id: OrderId) -> Result<OrdersReport, Error> {
        let holder =
            Holder::chosen(self.holder, self.unknown_holders).expect("the two options exclude each other");
        match (self.mode, holder) {
            (Mode::On, _) => console.lift_stop(breaker, id, holder),
            (Mode::Off, Holder::Named(name)) => {
                console.stop(breaker, id, name, self.reference, self.no_reclose)
            }
            (mode, _) => console.order(breaker, id, mode.order()),
        }
    }
}

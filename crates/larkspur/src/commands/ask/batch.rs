//! Many `ask --json` calls at once, timed by a cluster's trace, without a process for each. It judges nothing.

use crate::output::print_line;
use larkspur_grid::json;
use larkspur_mesh::{Order, OrderId};
use larkspur_operator::Error;
use larkspur_operator::inquiry::Console;
use larkspur_operator::{FirstAsked, OperatorName, Roster};
use larkspur_rig::cluster::{Request, ask};
use miette::{IntoDiagnostic, WrapErr, ensure, miette};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::HashMap;
use std::path::Path;
use std::process::ExitCode;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

const CLOCK_SAMPLES: usize = 30;
/// A call that is later than this is not made, so that an overloaded machine can't draw the run out.
const LATEST_CALL_MS: f64 = 5000.0;

/// After this an order goes out of turn. Its date still keeps it from undoing a later one.
const SHARED_TURN_WAIT: Duration = Duration::from_millis(500);

#[derive(Deserialize, Serialize)]
struct Call {
    at_ms: f64,
    ask: Verb,
    #[serde(default)]
    switch: String,
    #[serde(default)]
    section: String,
    id: u64,
    wait_ms: u64,
}

#[derive(Clone, Copy, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
enum Verb {
    Switch,
    View,
    Topology,
    Log,
    Agree,
    Why,
    Open,
    Close,
    Release,
    Normalize,
    AutomationOff,
    AutomationOn,
    AutomationAdvise,
    Approve,
    Tag,
    Untag,
}

impl Call {
    /// The controllers that it may give an order to.
    fn ordered<'a>(&'a self, roster: &'a Roster) -> Vec<&'a str> {
        match self.ask {
            Verb::Switch | Verb::View | Verb::Topology | Verb::Log | Verb::Agree | Verb::Why => Vec::new(),
            _ if self.switch.is_empty() => roster.around(&self.section).map(|contact| &*contact.id).collect(),
            _ => vec![&self.switch],
        }
    }
}

/// Keeps the orders to each controller in the order of the calls, though each has a thread of its own.
#[derive(Default)]
struct Turns<'a>(HashMap<&'a str, Earlier>);

struct Earlier {
    /// It ends when that order has been queued or given up.
    is_over: Receiver<()>,
    /// One of the two orders is for other controllers too, so it may be waiting for a dead one.
    is_shared: bool,
}

struct Turn {
    after: Vec<Earlier>,
    held: Vec<Sender<()>>,
}

impl<'a> Turns<'a> {
    fn next(&mut self, controllers: Vec<&'a str>) -> Turn {
        let mut turn = Turn { after: Vec::new(), held: Vec::new() };
        let is_shared = controllers.len() > 1;
        for controller in controllers {
            let (held, is_over) = channel();
            let earlier = self.0.insert(controller, Earlier { is_over, is_shared });
            turn.after.extend(earlier.map(|it| Earlier { is_shared: it.is_shared || is_shared, ..it }));
            turn.held.push(held);
        }
        turn
    }
}

/// Bounds on the trace's time, from asking the cluster for it.
struct TraceClock {
    origin: Instant,
    least_ahead_ms: f64,
    most_ahead_ms: f64,
}

impl TraceClock {
    fn read(cluster: &Path) -> miette::Result<Self> {
        let mut clock = Self { origin: Instant::now(), least_ahead_ms: f64::MIN, most_ahead_ms: f64::MAX };
        for _ in 0..CLOCK_SAMPLES {
            let before = clock.local_ms();
            let t_ms = ask(cluster, &Request::Status)?.status.t_ms;
            let t_ms = t_ms.ok_or_else(|| miette!("the cluster is still starting"))?;
            clock.least_ahead_ms = clock.least_ahead_ms.max(t_ms - clock.local_ms());
            clock.most_ahead_ms = clock.most_ahead_ms.min(t_ms - before);
        }
        Ok(clock)
    }

    fn local_ms(&self) -> f64 {
        self.origin.elapsed().as_secs_f64() * 1e3
    }

    fn earliest(&self) -> f64 {
        self.local_ms() + self.least_ahead_ms
    }

    fn latest(&self) -> f64 {
        self.local_ms() + self.most_ahead_ms
    }
}

pub fn run(cluster: &Path, name: OperatorName) -> miette::Result<ExitCode> {
    let text = json::read_text(Path::new("/dev/stdin")).into_diagnostic()?;
    let lines = (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty());
    let parse =
        |(number, line)| json::parse(line).into_diagnostic().wrap_err_with(|| format!("call {number}"));
    let mut calls: Vec<Call> = lines.map(parse).collect::<miette::Result<_>>()?;
    calls.sort_by(|one, other| one.at_ms.total_cmp(&other.at_ms));
    let (roster, clock) = (Arc::new(Roster::read(cluster).into_diagnostic()?), TraceClock::read(cluster)?);
    let (made, output_error) = (AtomicUsize::new(0), OnceLock::new());
    let make = |call: &Call, asked: FirstAsked, turn: Turn| {
        let (sent, began) = (clock.earliest(), Instant::now());
        for Earlier { is_over, is_shared } in &turn.after {
            let most = if *is_shared { SHARED_TURN_WAIT } else { Duration::from_millis(call.wait_ms) };
            let _ = is_over.recv_timeout(most.saturating_sub(began.elapsed()));
        }
        let patience = Duration::from_millis(call.wait_ms).saturating_sub(began.elapsed());
        let Ok(console) = Console::new(roster.clone(), patience) else { return };
        made.fetch_add(1, Relaxed);
        let answer = match patience.is_zero() && !turn.after.is_empty() {
            true => Err(Error::Invalid("not sent: its time ran out behind an earlier order".into())),
            false => put(console.signed(name).dated(asked).repeating(true).holding(turn.held), call),
        };
        let (reply, error) = match answer {
            Ok(reply) => (Some(reply), None),
            Err(error) => (None, Some(error.to_string())),
        };
        let line = json!({"sent": sent, "got": clock.latest(), "call": call, "reply": reply, "error": error});
        if let Err(error) = print_line(line.to_string()) {
            output_error.get_or_init(|| error);
        }
    };
    let (mut turns, mut reached) = (Turns::default(), 0);
    thread::scope(|scope| {
        for call in &calls {
            let wait_s = (call.at_ms - clock.earliest()) / 1e3;
            thread::sleep(Duration::try_from_secs_f64(wait_s).unwrap_or_default());
            // Nobody would learn what any further order had done.
            if output_error.get().is_some() {
                break;
            }
            reached += 1;
            if clock.earliest() < call.at_ms + LATEST_CALL_MS {
                let (make, asked, turn) = (&make, FirstAsked::now(), turns.next(call.ordered(&roster)));
                drop(thread::Builder::new().spawn_scoped(scope, move || make(call, asked, turn)));
            }
        }
    });
    if let Some(error) = output_error.into_inner() {
        let all = calls.len();
        return Err(error.wrap_err(format!(
            "the answers can't be written, so the batch stopped; the earliest {reached} of its {all} calls may have been carried out"
        )));
    }
    let missed = calls.len() - made.into_inner();
    ensure!(
        missed == 0,
        "{missed} calls were not made: they were over 5 s late, or no socket or thread was to be had"
    );
    Ok(ExitCode::SUCCESS)
}

fn put(mut console: Console, call: &Call) -> Result<Value, Error> {
    let contact = console.contact(Some(&call.switch));
    let order = match call.ask {
        Verb::Switch => return Ok(json!(console.switch(&contact?)?)),
        // A roll call with each of thousands of views would swamp the fleet, and blur when each was true.
        Verb::View => return Ok(json!(console.unchecked_view(&contact?)?)),
        Verb::Topology => return Ok(json!(console.topology(&contact?)?)),
        Verb::Log => return Ok(json!(console.log(&contact?, u16::MAX)?)),
        Verb::Agree => return Ok(json!(console.agreement(&contact?)?)),
        Verb::Why => return Ok(json!(console.why(&call.section)?)),
        Verb::Tag | Verb::Untag => {
            let at = Some(call.switch.as_str()).filter(|switch| !switch.is_empty());
            let order = |side| Order::HotLine(side, matches!(call.ask, Verb::Tag));
            return Ok(json!(console.order_for_section(&call.section, at, OrderId(call.id), order)?));
        }
        Verb::Open => Order::Open,
        Verb::Close => Order::Close,
        Verb::Release => Order::Release,
        Verb::Normalize => Order::Normalize,
        Verb::AutomationOff => Order::Automation(false),
        Verb::AutomationOn => Order::Automation(true),
        Verb::AutomationAdvise => Order::AdviseOnly,
        Verb::Approve => Order::Approve,
    };
    Ok(json!(console.order(&contact?, OrderId(call.id), order)?))
}

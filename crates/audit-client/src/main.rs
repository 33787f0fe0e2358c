//! Many `larkspur ask --json` calls at once, without a process for each.
//!
//! It reads timed calls from standard input and prints each with its reply. It judges nothing.

use larkspur_mesh::{Order, OrderId};
use larkspur_node::inquiry::Console;
use larkspur_node::operator::Roster;
use larkspur_rig::cluster::{Request, ask};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const CLOCK_SAMPLES: usize = 30;
/// A call that is later than this is not made, so that an overloaded machine can't draw the run out.
const LATEST_CALL_MS: f64 = 5000.0;

#[derive(Deserialize, Serialize)]
struct Call {
    at_ms: f64,
    ask: String,
    switch: String,
    section: String,
    id: u64,
    wait_ms: u64,
}

/// Bounds on the trace's time, from asking the cluster for it.
struct TraceClock {
    origin: Instant,
    least_ahead_ms: f64,
    most_ahead_ms: f64,
}

impl TraceClock {
    fn read(cluster: &Path) -> Result<Self> {
        let mut clock = Self { origin: Instant::now(), least_ahead_ms: f64::MIN, most_ahead_ms: f64::MAX };
        for _ in 0..CLOCK_SAMPLES {
            let before = clock.local_ms();
            let t_ms = ask(cluster, &Request::Status)?.status.t_ms.ok_or("the cluster is still starting")?;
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

fn put(mut console: Console, call: &Call) -> Result<Value> {
    let (contact, id) = (console.contact(Some(&call.switch))?, OrderId(call.id));
    let side = contact.side_at(&call.section).ok_or("the section is not at that switch");
    let order = match call.ask.as_str() {
        "switch" => return Ok(json!(console.switch(&contact)?)),
        "view" => return Ok(json!(console.view(&contact)?)),
        "topology" => return Ok(json!(console.topology(&contact)?)),
        "log" => return Ok(json!(console.log(&contact, u16::MAX)?)),
        "agree" => return Ok(json!(console.agreement(&contact)?)),
        "why" => return Ok(json!(console.why(&call.section)?)),
        "open" => Order::Open,
        "close" => Order::Close,
        "release" => Order::Release,
        "normalize" => Order::Normalize,
        "automation_off" => Order::Automation(false),
        "automation_on" => Order::Automation(true),
        "tag" => Order::HotLine(side?, true),
        "untag" => Order::HotLine(side?, false),
        other => return Err(format!("unknown call {other:?}").into()),
    };
    Ok(json!(console.order(&contact, id, order)?))
}

fn record(roster: &Arc<Roster>, clock: &TraceClock, call: &Call) {
    let console = Console::new(roster.clone(), Duration::from_millis(call.wait_ms));
    let console = console.expect("a client can open a socket");
    let sent = clock.earliest();
    let (reply, error) = match put(console, call) {
        Ok(reply) => (Some(reply), None),
        Err(error) => (None, Some(error.to_string())),
    };
    let line = json!({"sent": sent, "got": clock.latest(), "call": call, "reply": reply, "error": error});
    let line = line.to_string();
    println!("{line}");
}

fn run() -> Result<()> {
    let cluster = PathBuf::from(std::env::args_os().nth(1).ok_or("name a running cluster's directory")?);
    let calls = serde_json::Deserializer::from_reader(std::io::stdin().lock()).into_iter();
    let calls: Vec<Call> = calls.collect::<serde_json::Result<_>>()?;
    let (roster, clock) = (Arc::new(Roster::read(&cluster)?), TraceClock::read(&cluster)?);
    let mut skipped = 0;
    std::thread::scope(|scope| {
        for call in &calls {
            std::thread::sleep(Duration::from_secs_f64((call.at_ms - clock.earliest()).max(0.0) / 1e3));
            if clock.earliest() < call.at_ms + LATEST_CALL_MS {
                scope.spawn(|| record(&roster, &clock, call));
            } else {
                skipped += 1;
            }
        }
    });
    if skipped > 0 {
        return Err(format!("the clients fell behind, and {skipped} of their calls were not made").into());
    }
    Ok(())
}

fn main() -> ExitCode {
    run().map(|()| ExitCode::SUCCESS).unwrap_or_else(|error| {
        eprintln!("{error}");
        ExitCode::from(2)
    })
}

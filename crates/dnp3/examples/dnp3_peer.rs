//! Either role on any line, for `tests/interop/` to try against other stacks.
//!
//! It takes orders on its input, prints one JSON object a line, and ends when its input closes.
//! A master takes `select|direct CODE INDEX` and `clock lan|serial MS`. An outstation takes `burst COUNT FIRST_MS`,
//! which turns binary 11 over that many times, and `analog VALUE`. Its output 0 works the binaries 0 and 1.

use clap::{Parser, ValueEnum};
use larkspur_dnp3::line::{self, Line, Listener, Protection, SerialSettings, TlsClient, TlsFiles, TlsServer};
use larkspur_dnp3::master::{self, ClockProcedure, Request};
use larkspur_dnp3::outstation::{self, Point, Rights, Stage};
use larkspur_dnp3::*;
use serde_json::json;
use std::error::Error;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::{Duration, Instant};
use tokio::io::{AsyncBufReadExt, BufReader};

/// So long that a busy machine never reaches it.
const PATIENCE: Duration = Duration::from_secs(60);
const SPARE: u16 = 11;

#[derive(Parser)]
struct Options {
    role: Role,
    /// On loopback. An outstation that is given 0 prints the port that it got.
    #[arg(long, default_value_t = 0)]
    port: u16,
    #[arg(long)]
    serial: Option<PathBuf>,
    #[arg(long, num_args = 3, value_names = ["TRUSTED", "CERTIFICATE", "KEY"])]
    tls: Vec<PathBuf>,
    /// How many binaries the outstation has. It has half as many analogs.
    #[arg(long, default_value_t = 12)]
    binaries: u16,
    /// Gives the outstation a double-bit input, which a level 2 master may not be able to read past.
    #[arg(long)]
    double_bit: bool,
    /// How many events the outstation keeps in each class.
    #[arg(long, default_value_t = 1000)]
    buffer: usize,
}

#[derive(Clone, Copy, ValueEnum)]
enum Role {
    Master,
    Outstation,
}

fn clock() -> Time {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    Time(0) + START.elapsed()
}

fn say(what: serde_json::Value) {
    println!("{what}");
}

impl Options {
    fn tls_files(&self) -> Option<TlsFiles> {
        let [trusted, certificate, key] = self.tls.clone().try_into().ok()?;
        Some(TlsFiles { trusted, certificate, key })
    }

    fn serial_line(&self) -> Option<Result<Line, line::Error>> {
        let settings = SerialSettings { baud: 9600, parity: None, two_stop_bits: false };
        self.serial.as_ref().map(|path| Line::serial(path, settings))
    }

    fn address(&self) -> SocketAddr {
        ([127, 0, 0, 1], self.port).into()
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let (options, addresses) = (Options::parse(), Addresses::new(1, 10)?);
    match options.role {
        Role::Master => be_master(&options, addresses).await,
        Role::Outstation => be_outstation(&options, addresses).await,
    }
}

async fn be_master(options: &Options, addresses: Addresses) -> Result<(), Box<dyn Error>> {
    let mut config = master::Config::new(addresses);
    (config.response_timeout, config.stamps.report_delay) = (PATIENCE, 5 * PATIENCE);
    let mut master = Master::new(config, &[]);
    let tls = options.tls_files().map(|files| TlsClient::new(&files, "station", None)).transpose()?;
    let mut orders = BufReader::new(tokio::io::stdin()).lines();
    let mut line = match options.serial_line() {
        Some(line) => line?,
        None => Line::connect(options.address(), tls.as_ref()).await?,
    };
    master.handle_connected();
    loop {
        tokio::select! {
            order = orders.next_line() => match order? {
                Some(order) => master.submit(request(&order)?, clock() + PATIENCE)?,
                None => return Ok(()),
            },
            turn = line.turn(&mut master, clock) => turn?,
        }
        while let Some(output) = master.poll_output() {
            match output {
                master::Output::Report(report, receipt) => {
                    print_report(&report);
                    master.saved(clock(), receipt);
                }
                master::Output::Outcome(outcome) => say(json!({"outcome": format!("{outcome:?}")})),
                master::Output::Failed(error) => say(json!({"failed": error.to_string()})),
            }
        }
    }
}

fn request(order: &str) -> Result<Request, Box<dyn Error>> {
    let [verb, first, second] = order.split(' ').collect::<Vec<_>>()[..] else { return Err(order.into()) };
    if verb == "clock" {
        let procedure = if first == "lan" { ClockProcedure::Lan } else { ClockProcedure::Serial };
        return Ok(Request::SetClock { reads: Stamp(second.parse()?), at: clock(), procedure });
    }
    let control =
        Control { code: u8::from_str_radix(first, 16)?, ..Control::new(second.parse()?, Action::Pulse) };
    Ok(if verb == "select" { Request::SelectAndOperate(control) } else { Request::DirectOperate(control) })
}

fn print_report(report: &master::Report) {
    report.gaps.iter().for_each(|gap| say(json!({"gap": format!("{gap:?}")})));
    for (points, is_event) in [(&report.events, true), (&report.values, false)] {
        for Measurement { index, value, flags, stamp } in points {
            let (kind, ms) = (format!("{:?}", value.kind()), stamp.map(|stamp| stamp.0));
            say(
                json!({"event": is_event, "kind": kind, "index": index, "value": value.number(), "flags": flags.0, "ms": ms}),
            );
        }
    }
    if report.ends_integrity {
        say(json!({"whole": true}));
    }
}

async fn be_outstation(options: &Options, addresses: Addresses) -> Result<(), Box<dyn Error>> {
    let config = outstation::Config {
        events_per_class: options.buffer,
        confirm_timeout: PATIENCE,
        select_timeout: PATIENCE,
        unsolicited: true,
        direct_operate: true,
        ..outstation::Config::new(addresses)
    };
    let point = |index, value, class| Point::new(index, value, Flags::ONLINE, class);
    let binaries =
        (0..options.binaries).map(|index| point(index, Value::Binary(index % 3 == 0), Some(Class::One)));
    let analog = |index| point(index, Value::Analog(f64::from(index) - 2.0), Some(Class::Two));
    let others = [Value::BinaryOutput(false), Value::Counter(70_000)].into_iter();
    let others = others.chain(options.double_bit.then_some(Value::DoubleBit(DoubleBit::On)));
    let others = others.map(|value| point(0, value, None));
    let mut station =
        Outstation::new(config, binaries.chain((0..options.binaries / 2).map(analog)).chain(others))?;
    let mut line = match options.serial_line() {
        Some(line) => line.inspect(|_| say(json!({"ready": 0})))?,
        None => {
            let tls = options.tls_files().map(|files| TlsServer::new(&files, None)).transpose()?;
            let listener =
                Listener::bind(options.address(), tls.map_or(Protection::Loopback, Protection::Tls)).await?;
            say(json!({"ready": listener.address().port()}));
            Line::over(listener.accept().await?.finish().await?.0)
        }
    };
    station.handle_connected(Rights::Command);
    let (mut orders, mut spare) = (BufReader::new(tokio::io::stdin()).lines(), false);
    loop {
        tokio::select! {
            order = orders.next_line() => match order? {
                Some(order) => change_points(&mut station, &order, &mut spare)?,
                None => return Ok(()),
            },
            turn = line.turn(&mut station, clock) => turn?,
        }
        while let Some(output) = station.poll_output() {
            let outstation::Output::Command(command, ticket) = output else {
                say(json!({"refused": format!("{output:?}")}));
                continue;
            };
            let is_move = matches!(command.action, Action::Trip | Action::Close);
            if is_move && command.stage != Stage::Select {
                let is_closed = command.action == Action::Close;
                station.update(0, Value::Binary(is_closed), Flags::ONLINE, Stamp(1))?;
                station.update(1, Value::Binary(!is_closed), Flags::ONLINE, Stamp(1))?;
            }
            station.answer(ticket, if is_move { Status::SUCCESS } else { Status::NOT_SUPPORTED });
        }
    }
}

fn change_points(station: &mut Outstation, order: &str, spare: &mut bool) -> Result<(), Box<dyn Error>> {
    match order.split(' ').collect::<Vec<_>>()[..] {
        ["analog", value] => station.update(0, Value::Analog(value.parse()?), Flags::ONLINE, Stamp(1))?,
        ["burst", count, first] => {
            for ms in (first.parse()?..).take(count.parse()?) {
                *spare = !*spare;
                station.update(SPARE, Value::Binary(*spare), Flags::ONLINE, Stamp(ms))?;
            }
        }
        _ => return Err(order.into()),
    }
    say(json!({"done": order}));
    Ok(())
}

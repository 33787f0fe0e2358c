//! What the checker found, in plain words. The report and the demo both tell it this way.

use crate::words::{number, seconds, some_of};
use larkspur_check::{Promise, Report, Verdict};

pub fn headline(report: &Report) -> String {
    let broken = report.broken().filter(|&promise| promise != Promise::Harness).map(Promise::title);
    match report.exit_status() {
        0 => "Every promise held".to_owned(),
        1 => format!("Broken: {}", some_of(broken)),
        _ => "The lab fell behind, so this run proves nothing".to_owned(),
    }
}

pub fn meaning(promise: Promise) -> &'static str {
    match promise {
        Promise::OneSource => "Two sources are never joined",
        Promise::NoCloseOntoFault => "No switch closes onto a known fault",
        Promise::RightVerdicts => "No healthy section is called faulted",
        Promise::Capacity => "No feeder or substation is overloaded",
        Promise::VoltageAndPhases => "No close leaves a section with low voltage or a phase missing",
        Promise::Switchgear => "No plain switch opens under fault current",
        Promise::NoHunting => "No switch closes and opens again and again",
        Promise::Holds => "What an operator holds open stays open",
        Promise::RideThrough => "A dip in supply or a reclose moves no switch",
        Promise::TrueAnswers => "What an operator is told of an order is what happened",
        Promise::Durable => "Each operation is on disk before it is acknowledged",
        Promise::OwnSwitch => "Each controller reports its own switch as it really is",
        Promise::Versions => "No controller's picture of a switch goes back in time",
        Promise::Locate => "A fault is found within 1 s",
        Promise::Isolate => "A fault is isolated within 5 s",
        Promise::Relieve => "Picked-up load that overloads a switch is given up within 5 s",
        Promise::Agree => "Controllers agree on the layout within 2 s of a change",
        Promise::Restore => "A healthy section with a safe path is back within 5 s",
        Promise::Refuse => "A section left dark is explained within 6 s",
        Promise::Operator => "An operator's order is done or refused within 5 s",
        Promise::Restart => "A restarted controller is ready within 5 s",
        Promise::Harness => "The simulated wires and radios keep time",
    }
}

/// Rounded down, so that a miss never shows as 100%.
pub fn percent(share: f64) -> String {
    format!("{:.1}%", (share * 1000.0 + 1e-6).floor() / 10.0)
}

pub fn excuses(verdict: &Verdict) -> impl Iterator<Item = String> {
    verdict.excused.iter().map(|(excuse, &count)| format!("{} excused: {}", number(count), excuse.phrase()))
}

pub fn breaches(report: &Report, promise: Promise) -> impl Iterator<Item = String> {
    let violations = report.violations.iter().filter(move |violation| violation.promise == promise);
    violations.map(|violation| format!("At {}: {}", seconds(violation.t_ms), violation.sentence))
}

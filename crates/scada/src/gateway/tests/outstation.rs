//! Our own master on a line in memory, for more events than a fleet makes in a test.

use super::*;
use larkspur_dnp3::line::Line;
use larkspur_dnp3::master::{Config as MasterConfig, Gap, Output};
use larkspur_dnp3::outstation::Config;
use larkspur_dnp3::{Addresses, Value};
use std::ops::Range;

type Outstation = Hub<dnp3::station::Station>;

/// Each event's stamp is its number.
fn happen(hub: &mut Outstation, numbers: Range<u64>) {
    for number in numbers {
        let at = jiff::Timestamp::from_millisecond(4_000_000_000_000 + number as i64).unwrap();
        hub.hear(Kind::Held, (number as u32 + 1) % 2, Moment { at, valid: number % 7 != 0 });
    }
}

/// Connects, reads until nothing is left, and leaves. Returns the events, and whether it saw a restart and an overflow.
async fn visit(hub: &mut Outstation, from: Master) -> (Vec<u64>, [bool; 2]) {
    let (addresses, (near, far)) = (Addresses::new(1, 10).unwrap(), tokio::io::duplex(1 << 16));
    let (notices, mut heard) = mpsc::channel(64);
    let terms = Terms { queue_length: 4 * EVENTS_KEPT, notices };
    tokio::spawn(dnp3::link::serve(Line::over(far), from, terms, Config::new(addresses)));
    let reading = async move {
        let (mut line, mut master) =
            (Line::over(near), larkspur_dnp3::Master::new(MasterConfig::new(addresses), &[]));
        let (mut events, mut gaps) = (Vec::new(), Vec::new());
        master.handle_connected();
        loop {
            line.turn(&mut master, monotonic).await.unwrap();
            while let Some(Output::Report(report, receipt)) = master.poll_output() {
                if report.whole_until.is_some() && !report.awaits_confirm {
                    return (events, [Gap::Restart, Gap::Overflow].map(|gap| gaps.contains(&gap)));
                }
                events.extend(
                    report
                        .events
                        .iter()
                        .filter(|event| matches!(event.value, Value::Binary(_)))
                        .map(|event| event.stamp.unwrap().0 - 4_000_000_000_000),
                );
                gaps.extend(report.gaps);
                master.saved(monotonic(), receipt);
            }
        }
    };
    let serving = async {
        while let Some((master, notice)) = heard.recv().await {
            hub.handle(master, notice);
        }
        hub.handle(from, Notice::Ended);
    };
    tokio::join!(reading, serving).0
}

#[tokio::test]
async fn a_master_gets_each_event_once_and_in_order_or_is_told_of_the_loss_once() {
    let mut hub = hub_of(&dnp3::NUMBERING, dnp3::station::Station, &Contents::default());
    let kept = EVENTS_KEPT as u64;
    happen(&mut hub, 0..3);
    assert_eq!(visit(&mut hub, named(1, "East")).await, (vec![0, 1, 2], [true, false]));
    happen(&mut hub, 3..kept);
    assert_eq!(visit(&mut hub, named(1, "East")).await, ((3..kept).collect(), [false, false]));
    happen(&mut hub, kept..4 * kept);
    assert_eq!(visit(&mut hub, named(1, "East")).await, ((3 * kept - 1..4 * kept).collect(), [false, true]));
    assert_eq!(visit(&mut hub, named(1, "East")).await, (vec![], [false, false]));
}

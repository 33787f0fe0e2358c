//! A change to these bytes needs a new format number.

use crate::rig::{Rig, grids};
use larkspur_grid::Key;
use larkspur_mesh::{Dropped, Event, Warning, addresses};

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn a_hello_a_signal_and_a_record_keep_their_bytes() {
    let mut rig = Rig::new(grids::line(2).slices(), 1);
    rig.delay_ms = [5, 5];
    rig.start_all();
    rig.run(1_310);
    let from_0: Vec<_> = rig.sent.iter().filter(|sent| sent.from == 0).map(|sent| hex(&sent.bytes)).collect();
    let golden: Vec<_> = include_str!("wire_format.hex").lines().collect();
    assert_eq!(from_0, golden, "\n{}\n", from_0.join("\n"));
}

#[test]
fn a_relay_can_read_the_addresses_and_another_format_is_named_once() {
    let mut rig = Rig::settled(&grids::line(2), 1);
    let mut bytes = rig.sent[0].bytes.clone();
    assert_eq!(addresses(&bytes), Ok([Key::of("0"), Key::of("1")]));
    bytes[0] = 1;
    for _ in 0..3 {
        assert_eq!(rig.deliver(1, &bytes), Err(Dropped::OtherFormat));
        rig.run(10);
    }
    let warnings = rig.poles[1].events.iter().filter(|(_, event)| matches!(event, Event::Warning(_)));
    let named = Event::Warning(Warning::OtherFormat { neighbour: "0".into(), theirs: 1 });
    assert_eq!(warnings.map(|(_, event)| event).collect::<Vec<_>>(), [&named]);
}

//! Select before operate, and all that is refused.

use crate::framing::{MASTER, frame, hex};
use crate::scripted::Scripted;
use larkspur_dnp3::outstation::{Command, Output, Refusal, Rights, Stage, Ticket};
use larkspur_dnp3::{Action, Outstation, ParseError, Station, Status};

/// Without its status.
const CLOSE: &str = "0c0117 01 07 41 01 64000000 00000000";

#[track_caller]
fn command(outstation: &mut Scripted<Outstation>) -> (Command, Ticket) {
    match outstation.station.poll_output() {
        Some(Output::Command(command, ticket)) => (command, ticket),
        other => panic!("{other:?} is no command"),
    }
}

fn selected_with(status: Status) -> Scripted<Outstation> {
    let mut outstation = Scripted::outstation(|_| {});
    outstation.hears(&format!("c1 03 {CLOSE} 00"));
    let (command, ticket) = command(&mut outstation);
    assert_eq!(command, Command { stage: Stage::Select, index: 7, action: Action::Close });
    outstation.station.answer(ticket, status);
    outstation.sends(&[&format!("c1 81 0000 {CLOSE} {:02x}", status.0)]);
    outstation
}

#[track_caller]
fn refuses(outstation: &mut Scripted<Outstation>, head: &str, control: &str, expected: Status) {
    outstation.answers(
        &format!("{head} {control} 00"),
        &format!("{} 81 0000 {control} {:02x}", &head[..2], expected.0),
    );
    assert!(matches!(outstation.refusal(), Refusal::Control { status, .. } if status == expected));
    assert!(outstation.station.poll_output().is_none());
}

#[test]
fn a_repeated_select_or_operate_gets_the_old_answer_and_moves_nothing() {
    let mut outstation = selected_with(Status::SUCCESS);
    outstation.answers(&format!("c1 03 {CLOSE} 00"), &format!("c1 81 0000 {CLOSE} 00"));
    let (operate, answer) = (format!("c2 04 {CLOSE} 00"), format!("c2 81 0000 {CLOSE} 00"));
    outstation.hears(&operate);
    outstation.hears(&operate);
    let (command, ticket) = command(&mut outstation);
    assert_eq!(command.stage, Stage::Operate);
    outstation.station.answer(ticket, Status::SUCCESS);
    outstation.sends(&[&answer]);
    outstation.answers(&operate, &answer);
    refuses(&mut outstation, "c3 04", CLOSE, Status::NO_SELECT);
}

#[test]
fn an_operate_needs_its_own_select_just_before_it() {
    let selected = || selected_with(Status::SUCCESS);
    refuses(&mut selected_with(Status::LOCAL), "c2 04", CLOSE, Status::NO_SELECT);
    refuses(&mut selected(), "c3 04", CLOSE, Status::NO_SELECT);
    refuses(&mut selected(), "c2 04", &CLOSE.replace("41", "81"), Status::NO_SELECT);

    let mut outstation = selected();
    outstation.answers("c9 01 3c0206", "c9 81 0000");
    refuses(&mut outstation, "c2 04", CLOSE, Status::NO_SELECT);

    let mut outstation = selected();
    outstation.station.handle_connected(Rights::Command);
    refuses(&mut outstation, "c2 04", CLOSE, Status::NO_SELECT);

    let mut outstation = selected();
    outstation.wait_ms(9000);
    outstation.answers(&format!("c1 03 {CLOSE} 00"), &format!("c1 81 0000 {CLOSE} 00"));
    outstation.wait_ms(1000);
    refuses(&mut outstation, "c2 04", CLOSE, Status::TIMEOUT);
}

#[test]
fn a_late_answer_to_one_select_does_not_accept_another() {
    let mut outstation = Scripted::outstation(|_| {});
    outstation.hears(&format!("c0 03 {} 00", CLOSE.replace("41", "81")));
    outstation.hears(&format!("c1 03 {CLOSE} 00"));
    let ((trip, first), _close) = (command(&mut outstation), command(&mut outstation));
    assert_eq!(trip.action, Action::Trip);
    outstation.station.answer(first, Status::SUCCESS);
    refuses(&mut outstation, "c2 04", CLOSE, Status::NO_SELECT);
}

#[test]
fn a_doubtful_control_is_not_supported() {
    for (sound, doubtful) in
        [("41", "40"), ("41", "80"), ("41", "61"), ("41", "c1"), ("41 01", "41 00"), ("07", "08")]
    {
        refuses(
            &mut Scripted::outstation(|_| {}),
            "c1 03",
            &CLOSE.replace(sound, doubtful),
            Status::NOT_SUPPORTED,
        );
    }
    let two = |status| format!("{CLOSE} {status} {CLOSE} {status}");
    Scripted::outstation(|_| {})
        .answers(&format!("c1 03 {}", two("00")), &format!("c1 81 0000 {}", two("08")));
}

#[test]
fn a_direct_operate_needs_its_option_and_any_control_needs_the_right() {
    refuses(&mut Scripted::outstation(|_| {}), "c1 05", CLOSE, Status::NOT_SUPPORTED);
    let mut outstation = Scripted::outstation(|config| config.direct_operate = true);
    outstation.hears(&format!("c1 05 {CLOSE} 00"));
    assert_eq!(command(&mut outstation).0.stage, Stage::DirectOperate);
    outstation.station.handle_connected(Rights::Read);
    refuses(&mut outstation, "c2 05", CLOSE, Status::NOT_AUTHORIZED);
    refuses(&mut outstation, "c3 03", CLOSE, Status::NOT_AUTHORIZED);
}

#[test]
fn broadcasts_and_controls_with_no_answer_are_refused_in_silence_but_logged() {
    let mut outstation = Scripted::outstation(|config| config.direct_operate = true);
    outstation.hears(&format!("c1 06 {CLOSE} 00"));
    let broadcast = frame(0xc4, 0xffff, MASTER, &hex(&format!("c0 c2 05 {CLOSE} 00")));
    outstation.station.handle_bytes(outstation.now, &broadcast);
    assert_eq!([outstation.refusal(), outstation.refusal()], [Refusal::Function(6), Refusal::Broadcast]);
    outstation.sends(&[]);
}

#[test]
fn restarts_time_writes_and_secure_authentication_are_refused_by_name() {
    let cases = [
        ("0d", "0001", Refusal::Function(13)),
        ("14 3c0206", "0001", Refusal::Function(20)),
        ("02 320107 01 e80300000000", "0002", ParseError::UnknownObject { group: 50, variation: 1 }.into()),
        ("02 500100 0707 01", "0004", Refusal::Indication),
        ("20 780407 01 0100", "0001", Refusal::SecureAuthentication),
        ("04 780307 01 010000000100", "0001", Refusal::SecureAuthentication),
    ];
    for (request, iin, refusal) in cases {
        let mut outstation = Scripted::outstation(|_| {});
        outstation.answers(&format!("c1 {request}"), &format!("c1 81 {iin}"));
        assert_eq!(outstation.refusal(), refusal);
    }
}

#[test]
fn a_flood_of_requests_fills_no_queue() {
    let mut outstation = Scripted::outstation(|_| {});
    (0..1000).for_each(|n| outstation.hears(&format!("c{:x} 0d", n % 16)));
    assert_eq!(std::iter::from_fn(|| outstation.station.poll_output()).count(), 64);
    (0..10_000).for_each(|_| outstation.hears("c1 15 3c0206"));
    assert!(outstation.station.poll_transmit(outstation.now).unwrap().len() < 20_000);
}

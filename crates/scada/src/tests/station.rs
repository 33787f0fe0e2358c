use super::{contact, master, second, substation};
use crate::database::Database;
use crate::iec104::NUMBERING;
use crate::iec104::asdu::{Unit, tag_of};
use crate::iec104::station::Station;
use crate::kind::Point;
use crate::masters::Master;
use crate::points::PointList;
use crate::station::{Response, Station as _};
use iec104::asdu::Asdu;
use iec104::cot::Cot;
use jiff::{SignedDuration, Timestamp};
use larkspur_grid::Key;
use larkspur_mesh::{Order, Time};
use larkspur_operator::FirstAsked;
use larkspur_operator::watch::{Kind, Moment};
use proptest::prelude::*;
use std::collections::BTreeMap;

const SELECT_OPEN: u8 = 0x81;
const OPEN: u8 = 0x01;
const CLOSE: u8 = 0x02;

fn point(id: &str, kind: Kind) -> Point {
    Point { of: Key::of(id), kind: kind.into() }
}

fn update(
    path: &std::path::Path,
    contacts: &[larkspur_operator::Contact],
) -> Result<PointList, crate::Error> {
    PointList::update(path, &NUMBERING, &substation(contacts))
}

/// Switch B is reachable, and its command has address 3.
fn station(others: usize) -> Station {
    let contacts: Vec<_> =
        ["B".into()].into_iter().chain((0..others).map(|n| format!("C{n}"))).map(|id| contact(&id)).collect();
    let list = tempfile::tempdir().unwrap();
    let mut station =
        Station::new(1, Database::new(update(&list.path().join("points.csv"), &contacts).unwrap()));
    station.told(point("B", Kind::Held), Some(0), Moment::now());
    station
}

impl Station {
    fn told(&mut self, point: Point, code: Option<u32>, moment: Moment) -> Option<Unit> {
        self.set(point, code, moment).pop().and_then(|change| self.unit(change))
    }
}

fn unit(bytes: &[u8]) -> Unit {
    Unit::new(bytes).unwrap()
}

fn command(cause: u8, qualifier: u8) -> Unit {
    unit(&[46, 1, cause, 0, 1, 0, 3, 0, 0, qualifier])
}

/// Sends each in turn, after so many seconds, and returns the orders that come of them.
fn orders(steps: &[(u64, Master, u8, u8)]) -> Vec<Order> {
    let mut station = station(0);
    let step = |&(at, master, cause, qualifier): &(u64, Master, u8, u8)| {
        let Response { replies, order, .. } =
            station.handle(second(at), master, FirstAsked::now(), command(cause, qualifier));
        assert_eq!(replies.len(), 1);
        order.map(|it| if it.on { Order::Close } else { Order::Open })
    };
    steps.iter().filter_map(step).collect()
}

#[test]
fn a_command_acts_only_on_its_own_fresh_selection() {
    let (select, execute) = ((0, master(1), 6, SELECT_OPEN), (1, master(1), 6, OPEN));
    assert_eq!(orders(&[select, execute, execute]), [Order::Open]);
    assert_eq!(
        orders(&[select, (0, master(2), 6, SELECT_OPEN), (0, master(2), 6, OPEN), execute]),
        [Order::Open]
    );
    let stranger = Master { may_command: false, ..master(3) };
    for steps in [
        &[execute][..],
        &[select, (20, master(1), 6, OPEN)],
        &[select, (1, master(2), 6, OPEN)],
        &[select, (1, master(1), 6, CLOSE), execute],
        &[select, (1, master(1), 8, SELECT_OPEN), execute],
        &[select, (1, master(1), 0x86, OPEN)],
        &[(0, stranger, 6, SELECT_OPEN), (1, stranger, 6, OPEN)],
    ] {
        assert_eq!(orders(steps), [], "{steps:?}");
    }
}

#[test]
fn an_event_has_the_standards_bytes_and_an_unknown_point_keeps_its_value() {
    let (mut station, position) = (station(0), point("B", Kind::Position));
    let moment = Moment { at: "2027-01-03T04:05:06.007Z".parse().unwrap(), valid: true };
    assert_eq!(station.told(position, Some(1), moment), None, "a first value is no event");
    let event = station.told(position, Some(2), moment).unwrap();
    assert_eq!(event.bytes(), [31, 1, 3, 0, 1, 0, 1, 0, 0, 0x02, 0x77, 0x17, 5, 4, 7 << 5 | 3, 1, 27]);
    assert_eq!(station.told(position, Some(2), moment), None);
    assert_eq!(station.told(position, None, moment).unwrap().bytes()[9], 0x82);
}

#[test]
fn the_event_with_the_newest_time_tag_has_the_present_value() {
    let (mut station, position) = (station(0), point("B", Kind::Position));
    let at =
        |second: i64| Moment { at: Timestamp::from_second(1_800_000_000 + second).unwrap(), valid: true };
    // A poll finds two moves not yet in the log. The next one dates them, and those after it find no change.
    let steps = [(Some(2), 0), (None, 5), (Some(1), 1), (Some(2), 2), (Some(2), 6), (Some(2), 7)];
    let told = steps
        .into_iter()
        .filter_map(|(code, second)| Some((second, station.told(position, code, at(second))?)));
    assert_eq!(
        told.map(|(second, unit)| (second, unit.bytes()[9])).collect::<Vec<_>>(),
        [(5, 0x82), (1, 1), (2, 2), (6, 2)]
    );
}

#[test]
fn a_master_that_asked_before_the_first_poll_gets_the_value_as_a_background_scan() {
    let mut station = station(0);
    let read =
        station.handle(Time(0), master(1), FirstAsked::now(), unit(&[102, 1, 5, 0, 1, 0, 1, 0, 0])).replies;
    assert_eq!(read, [unit(&[3, 1, 5, 0, 1, 0, 1, 0, 0, 0x80])]);
    let told = station.told(point("B", Kind::Position), Some(2), Moment::now());
    assert_eq!(told, Some(unit(&[3, 1, 2, 0, 1, 0, 1, 0, 0, 2])));
}

#[test]
fn a_read_of_a_sequence_of_one_point_is_answered_like_any_read() {
    let read = station(0)
        .handle(Time(0), master(1), FirstAsked::now(), unit(&[102, 0x81, 5, 0, 1, 0, 2, 0, 0]))
        .replies;
    assert_eq!(read, [unit(&[1, 1, 5, 0, 1, 0, 2, 0, 0, 0])]);
}

#[test]
fn a_current_is_told_once_it_has_drifted_by_a_twentieth_or_has_stopped() {
    let mut station = station(0);
    let told = [200, 204, 208, 210, 212, 3, 2, 1, 0]
        .into_iter()
        .filter(|&amps| station.told(point("B", Kind::Current), Some(amps), Moment::now()).is_some());
    assert_eq!(told.collect::<Vec<_>>(), [210, 3, 1, 0]);
}

#[test]
fn a_current_is_told_once_it_has_drifted_from_what_any_master_was_given() {
    let (mut station, current) = (station(0), point("B", Kind::Current));
    for amps in [200, 209] {
        assert_eq!(station.told(current, Some(amps), Moment::now()), None);
    }
    station.handle(Time(0), master(2), FirstAsked::now(), unit(&[100, 1, 6, 0, 1, 0, 0, 0, 0, 20]));
    let told = [200, 199, 207]
        .into_iter()
        .filter(|&amps| station.told(current, Some(amps), Moment::now()).is_some());
    assert_eq!(told.collect::<Vec<_>>(), [199]);
}

#[test]
fn a_time_tagged_command_acts_unless_its_tag_is_late_early_or_invalid() {
    for (age_s, valid, acts) in
        [(0, true, true), (3600, true, false), (-3600, true, false), (0, false, false)]
    {
        let tag =
            tag_of(Moment { at: Timestamp::now() - SignedDuration::from_secs(age_s), valid }).to_bytes();
        let mut station = station(0);
        let [_, executed] = [SELECT_OPEN, OPEN].map(|qualifier| {
            station.handle(
                Time(0),
                master(1),
                FirstAsked::now(),
                unit(&[&[59, 1, 6, 0, 1, 0, 3, 0, 0, qualifier], &tag[..]].concat()),
            )
        });
        assert_eq!(executed.order.is_some(), acts, "{age_s} s old");
        assert_eq!(executed.replies[0].bytes()[..3], [59, 1, if acts { 7 } else { 0x47 }]);
    }
}

#[test]
fn what_is_not_served_is_mirrored_with_the_cause_and_a_broadcast_with_the_stations_address() {
    let clock = [103, 1, 6, 0, 0xFF, 0xFF, 0, 0, 0, 0, 0, 0, 0, 1, 1, 27];
    for (request, cause, address) in [
        (&[122, 1, 5, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0][..], 44, [1, 0]),
        (&[200, 9, 6, 0, 1, 0, 7], 44, [1, 0]),
        (&[101, 1, 6, 0, 0xFF, 0xFF, 0, 0, 0, 5], 44, [1, 0]),
        (&clock, 7, [1, 0]),
        (&[100, 1, 63, 0, 1, 0, 0, 0, 0, 20], 45, [1, 0]),
        (&[46, 1, 6, 0, 0xFF, 0xFF, 3, 0, 0, SELECT_OPEN], 46, [0xFF; 2]),
        (&[46, 1, 6, 0, 1, 0, 3], 47, [1, 0]),
    ] {
        let expected = [&request[..2], &[0x40 | cause, 0], &address, &request[6..]].concat();
        assert_eq!(
            station(0).handle(Time(0), master(1), FirstAsked::now(), unit(request)).replies,
            [unit(&expected)]
        );
    }
}

#[test]
fn an_interrogation_gives_every_point_in_frames_that_fit() {
    let request = unit(&[100, 1, 6, 0, 0xFF, 0xFF, 0, 0, 0, 20]);
    let replies = station(299).handle(Time(0), master(1), FirstAsked::now(), request).replies;
    let data = replies.iter().filter(|reply| reply.cause() == Some(Cot::InterrogationGeneral));
    assert!(data.clone().all(|reply| [1, 3, 11, 13].contains(&reply.bytes()[0])), "no type has a time tag");
    let objects = data.map(|reply| Asdu::parse(reply.bytes()).unwrap().information_objects.len());
    assert_eq!(objects.sum::<usize>(), 300 * 30 + 1);
    assert!(replies.iter().all(|reply| reply.bytes().len() <= 249 && reply.station() == 1));
    assert_eq!(replies.last().unwrap().cause(), Some(Cot::ActivationTermination));
}

#[test]
fn an_address_never_comes_to_mean_another_point() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("points.csv");
    let list = |ids: [&str; 2]| update(&path, &ids.map(contact)).unwrap();
    let [before, after] = [["B", "C"], ["=1+1", "C"]].map(|ids| BTreeMap::from_iter(list(ids).iter()));
    assert!(after.iter().all(|(address, point)| before.get(address).is_none_or(|old| old == point)));
    assert_eq!([before[&6], after[&6]], [point("C", Kind::Command); 2]);
    assert_eq!(after.get(&3), None);
    let text = std::fs::read_to_string(&path).unwrap();
    assert!(text.contains("82,M_DP_NA_1,M_DP_TB_1,position,'=1+1,") && !text.contains(",=1"), "{text}");
    std::fs::write(&path, text.replace("\n2,", "\n1,")).unwrap();
    assert!(
        update(&path, &[contact("C")]).err().unwrap().to_string().contains("line 3: address 1 is used twice")
    );
}

#[test]
fn a_point_list_that_a_spreadsheet_has_saved_keeps_its_addresses_and_its_notes() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("points.csv");
    let before: Vec<_> = update(&path, &[contact("C")]).unwrap().iter().collect();
    let clean = std::fs::read_to_string(&path).unwrap();
    let notes = ["Note"].into_iter().chain(std::iter::repeat("pole 7, Süd"));
    let rows = clean.lines().zip(notes).map(|(row, note)| format!("{note};{}\r\n", row.replace(',', ";")));
    std::fs::write(&path, format!("\u{feff}North's points\r\n{};;;\r\n", rows.collect::<String>())).unwrap();
    for _ in 0..2 {
        let after = update(&path, &["B", "C"].map(contact)).unwrap();
        assert_eq!(after.iter().take(before.len()).collect::<Vec<_>>(), before);
    }
    let text = std::fs::read_to_string(&path).unwrap();
    assert_eq!(text.matches("pole 7, Süd;").count(), before.len());
    assert!(
        text.contains("North's points") && text.contains("\n;42;M_DP_NA_1;M_DP_TB_1;position;B;"),
        "{text}"
    );
}

#[test]
fn a_point_list_of_an_earlier_release_keeps_every_row_and_is_only_added_to() {
    let (folder, old) = (tempfile::tempdir().unwrap(), include_str!("points-0.5.0.csv"));
    let path = folder.path().join("points.csv");
    std::fs::write(&path, old).unwrap();
    let ends = [("BN", ["North", "n1"]), ("N1", ["n1", "n2"]), ("T", ["n2", "s1"])];
    let contacts =
        ends.map(|(id, ends)| larkspur_operator::Contact { sections: ends.map(String::from), ..contact(id) });
    let as_dnp3 = PointList::update(&path, &crate::dnp3::NUMBERING, &substation(&contacts));
    assert!(as_dnp3.err().unwrap().to_string().contains("this list is for IEC 60870-5-104"));
    update(&path, &contacts).unwrap();
    let new = std::fs::read_to_string(&path).unwrap();
    assert!(new.strip_prefix(old).unwrap().contains(",C_DC_NA_1,,tag,n1,"), "{new}");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn no_single_request_of_any_type_gives_an_order_or_a_panic(cause in 0..12u8, noise: [u8; 24]) {
        let mut station = station(0);
        for (kind, length) in (0..=255).flat_map(|kind| (0..noise.len()).map(move |length| (kind, length))) {
            for count in [0, 1, 2, 0x7F, 0x80, 0x81, 0x82, 0xFF] {
                let request = unit(&[&[kind, count, cause, 0, 1, 0], &noise[..length]].concat());
                let response = station.handle(Time(0), master(1), FirstAsked::now(), request);
                prop_assert!(response.order.is_none() && !response.replies.is_empty());
            }
        }
    }
}

mod common;

use common::served::Served;
use serde_json::{Value, json};
use std::time::Duration;

const REPAIR: &str = r#"{"do": "repair", "section": "0.1"}"#;

/// The headers of a press on the picture as it is now.
fn press(served: &Served, id: u64) -> String {
    let update = served.get("/api/changes/0");
    let press = json!({"id": id, "selectedMs": update["pictureMs"], "cursor": update["cursor"]});
    format!("{}larkspur-press: {press}\r\n", served.own_headers())
}

fn observe(served: &Served, record: Value) {
    served.page.observe(&common::record(&served.grid, record));
}

#[test]
fn a_press_that_comes_again_gets_the_first_reply_and_does_nothing() {
    let served = Served::start();
    let headers = press(&served, 7);
    assert_eq!(served.send("POST /api/events", &headers, REPAIR).0, 200);
    observe(&served, json!({"t": 1, "ev": "event", "do": "fault", "section": "0.1"}));
    assert_eq!(served.send("POST /api/events", &headers, REPAIR).0, 200);
    assert_eq!(served.struck.try_iter().count(), 1);
}

#[test]
fn a_lift_is_not_sent_once_its_feeder_has_changed_but_a_fault_is() {
    let served = Served::start();
    let [repair, release, fault] =
        [1, 2, 3].map(|id| press(&served, id) + "Content-Type: application/json\r\n");
    observe(&served, json!({"t": 1, "ev": "event", "do": "open", "switch": "S0.1"}));
    assert_eq!(served.send("POST /api/events", &repair, REPAIR).0, 409);
    assert_eq!(served.send("POST /api/orders", &release, r#"{"do": "release", "switch": "S0.1"}"#).0, 409);
    assert_eq!(served.send("POST /api/events", &fault, &REPAIR.replace("repair", "fault")).0, 200);
    assert_eq!(served.struck.try_iter().count(), 1);
}

#[test]
fn a_picture_that_has_fallen_behind_is_not_live_and_takes_no_orders() {
    let served = Served::start();
    served.page.caught_up(Duration::ZERO);
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(served.get("/api/changes/0")["isLive"], false);
    assert_eq!(served.send("POST /api/events", &press(&served, 1), REPAIR).0, 503);
    assert!(served.struck.try_recv().is_err());
}

#[test]
fn a_repair_ends_no_fault_that_the_picture_has_yet_to_show() {
    let served = Served::start();
    served.page.caught_up(Duration::ZERO);
    let headers = press(&served, 1);
    std::thread::sleep(Duration::from_millis(5));
    std::thread::scope(|scope| {
        let page = &served.page;
        let fault =
            common::record(&served.grid, json!({"t": 1, "ev": "event", "do": "fault", "section": "0.1"}));
        scope.spawn(move || {
            std::thread::sleep(Duration::from_millis(300));
            page.observe(&fault);
            page.caught_up(Duration::ZERO);
        });
        assert_ne!(served.send("POST /api/events", &headers, REPAIR).0, 200);
    });
    assert!(served.struck.try_recv().is_err());
}

#[test]
fn the_lab_is_told_when_a_repair_arrived() {
    let served = Served::start();
    let before = larkspur_port::clock::monotonic();
    assert_eq!(served.send("POST /api/events", &press(&served, 1), REPAIR).0, 200);
    let (_, asked) = served.struck.try_recv().unwrap();
    assert!(before <= asked && asked <= larkspur_port::clock::monotonic());
}

mod common;

use common::served::Served;
use larkspur_scenario::Action;

const FAULT: &str = r#"{"do": "fault", "section": "0.1"}"#;

#[test]
fn the_page_itself_can_strike_a_fault() {
    let served = Served::start();
    assert_eq!(served.send("POST /api/events", &served.own_headers(), FAULT).0, 200);
    assert_eq!(served.struck.try_recv().unwrap().0.action, Action::fault(1));
}

#[test]
fn a_wrong_token_origin_or_host_is_each_enough_to_be_refused() {
    let served = Served::start();
    let own = served.own_headers();
    let origin = format!("http://{}", served.host);
    for (headers, status) in [
        (own.replace(&served.token, &"0".repeat(32)), 401),
        (format!("Host: {}\r\n", served.host), 401),
        (own.replace(&origin, "https://other.example"), 403),
        (own.replace(&origin, "http://127.0.0.1:1"), 403),
        (own.replace(&origin, "null"), 403),
        (own.replace("127.0.0.1", "localhost.other.example"), 403),
    ] {
        assert_eq!(served.send("POST /api/events", &headers, FAULT).0, status, "{headers}");
        assert_eq!(served.send("POST /api/orders", &headers, "{}").0, status, "{headers}");
        assert_eq!(served.send("GET /api/chart", &headers, "").0, status, "{headers}");
    }
    assert!(served.struck.try_recv().is_err());
}

#[test]
fn the_page_holds_no_secret_and_cannot_be_framed() {
    let served = Served::start();
    let (status, page) = served.send("GET /", "Host: localhost:9999\r\n", "");
    assert_eq!(status, 200);
    assert!(page.contains("content-security-policy: frame-ancestors 'none'"));
    assert!(!page.contains(&served.token));
    assert_ne!(served.token, Served::start().token);
}

#[test]
fn a_bad_request_is_refused_with_its_cause() {
    let served = Served::start();
    let (status, response) =
        served.send("POST /api/events", &served.own_headers(), &FAULT.replace("0.1", "nowhere"));
    assert_eq!(status, 400);
    assert!(response.contains("nowhere"), "{response}");
    for path in ["GET /api/view/99", "GET /api/why/99", "GET /api/why/0"] {
        assert_eq!(served.send(path, &served.own_headers(), "").0, 404);
    }
    assert!(served.struck.try_recv().is_err());
}

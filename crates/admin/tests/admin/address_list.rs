use crate::grid;
use larkspur_admin::provision::parse_addresses;
use proptest::prelude::*;

#[test]
fn a_list_as_a_spreadsheet_saves_it_reads_like_a_clean_one() {
    let clean = parse_addresses("switch,address\nB0,10.0.0.1:7400\nS0,10.0.0.2:7400\n", &grid(1)).unwrap();
    assert_eq!(clean, ["10.0.0.1:7400".parse().unwrap(), "10.0.0.2:7400".parse().unwrap()]);
    for text in [
        "Switch;Address\r\nS0;10.0.0.2:7400\r\n;\r\nB0;10.0.0.1:7400",
        "Radio plan\n\npole\taddress\tswitch\n7\t10.0.0.1:7400\tB0\n8\t 10.0.0.2:7400 \t S0 \n",
        "\"switch\",\"address\"\n\"B0\",\"10.0.0.1:7400\"\n\"S0\",\"10.0.0.2:7400\"\n",
    ] {
        assert_eq!(parse_addresses(text, &grid(1)).unwrap(), clean);
    }
}

#[test]
fn a_bad_list_is_refused_with_its_place_and_cause() {
    for (rows, message) in [
        ("B0,10.0.0.1:1", "has no address for switch \"S0\""),
        ("B0,10.0.0.1:1\ns0,10.0.0.2:1", "line 3: the grid has no switch \"s0\"; the nearest is \"S0\""),
        ("B0,10.0.0.1:1\nB0,10.0.0.2:1", "line 3: switch \"B0\" is on line 2 too"),
        ("B0,10.0.0.1:1\nS0,10.0.0.1:1", "line 3: the address 10.0.0.1:1 is on line 2 too"),
        ("B0,10.0.0.1", "line 2: \"10.0.0.1\" is not an IP address and port"),
        ("B0,0.0.0.0:1", "line 2: neighbours can't send to 0.0.0.0:1"),
        ("B0,255.255.255.255:1", "line 2: neighbours can't send to 255.255.255.255:1"),
        ("B0,10.0.0.1:1\nS0,[fd00::1]:1", "mixes IPv4 and IPv6"),
    ] {
        let error = parse_addresses(&format!("switch,address\n{rows}"), &grid(1)).unwrap_err().to_string();
        assert!(error.starts_with(message), "{error}");
    }
}

#[test]
fn a_bad_row_is_named_by_its_line_whatever_the_line_ends_and_the_empty_lines_above_it() {
    for end in ["\n", "\r\n", "\r"] {
        for (gap, line) in [("", "line 3:"), (end, "line 4:")] {
            let text = format!("switch,address{end}B0,10.0.0.1:1{end}{gap}S0,10.0.0.2{end}");
            let error = parse_addresses(&text, &grid(1)).unwrap_err().to_string();
            assert!(error.starts_with(line), "{text:?}: {error}");
        }
    }
}

proptest! {
    #[test]
    fn no_text_panics_the_parser(text in "(switch|address|B0|S0|10.0.0.[12]:1|[,;\t\"\r\n]|\\PC){0,30}") {
        let parsed = parse_addresses(&format!("switch,address\n{text}"), &grid(1));
        prop_assert!(parsed.is_err() || parsed.unwrap().len() == 2);
    }
}

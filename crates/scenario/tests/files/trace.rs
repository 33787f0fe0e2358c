use crate::grid;
use larkspur_scenario::{Ev, Record, TraceReader, TraceWriter};
use std::path::Path;

pub const EVERY_RECORD: &str = r#"{"t":-3.25,"ev":"ready","by":"T"}
{"t":0,"ev":"event","at_ms":0,"do":"jam","switch":"T","for_ms":1}
{"t":1,"ev":"end","at_ms":0,"do":"jam","switch":"T","for_ms":1}
{"t":1,"ev":"command","switch":"T","to":"closed"}
{"t":2,"ev":"position","switch":"T","to":"closed","cause":"command"}
{"t":2,"ev":"view","by":"N1","switch":"T","position":"closed","version":18446744073709551615}
{"t":2,"ev":"unsure","by":"N1","switch":"T"}
{"t":2,"ev":"synced","by":"T","version":4}
{"t":2,"ev":"ack","by":"T","position":"closed","version":4}
{"t":2,"ev":"recovered","by":"T","version":4}
{"t":2,"ev":"located","by":"T","section":"<b>\"=1+1"}
{"t":2,"ev":"cleared","by":"T","section":"n2"}
{"t":2,"ev":"refused","by":"T","sections":["n1","n2"],"reason":"no_capacity","detail":"Short\nby 5 kW."}
{"t":2,"ev":"refused","by":"T","sections":[],"reason":"unsafe","detail":"","do":"close"}
{"t":2,"ev":"served","by":"T","do":"tag","section":"n2"}
{"t":2,"ev":"event","at_ms":2,"do":"close","switch":"T","order":6}
{"t":2,"ev":"served","by":"T","do":"close","order":6}
{"t":2,"ev":"refused","by":"T","sections":[],"reason":"busy","detail":"Later.","do":"open","order":7}
{"t":2,"ev":"starved","switch":"T","since_ms":-300}
{"t":2,"ev":"position","switch":"T","to":"open","cause":"other"}
{"t":2,"ev":"position","switch":"T","to":"closed","cause":"reclose"}
{"t":2,"ev":"refused","by":"T","sections":["n1"],"reason":"busy","detail":""}
{"t":2,"ev":"sensor","by":"T","switch":"N1","detail":"It missed a fault."}
{"t":2,"ev":"event","at_ms":2,"do":"fault","section":"n1","trips":1}
{"t":2,"ev":"event","at_ms":2,"do":"load","section":"n1","kw":5}
{"t":2,"ev":"event","at_ms":2,"do":"blind","switch":"T","known":true}
{"t":2,"ev":"lost","between":["T","N1"],"since_ms":-398}
{"t":2,"ev":"provisioned","section":"n2","differs":true}
{"t":3,"ev":"stats","datagrams":1,"radio_bytes":2,"radio_bytes_max":3,"dropped_by_accident":4,"delayed_by_accident":5,"memory_kib":6,"memory_kib_max":7,"cpu_ms":8,"cpu_ms_max":9,"fell_behind":"Late.","starved":"Slow."}
{"t":3,"ev":"done"}
"#;

fn read(text: &str) -> Result<Vec<Record>, String> {
    let grid = grid();
    let records: Result<_, _> = TraceReader::new(text.as_bytes(), Path::new("trace.jsonl"), &grid).collect();
    records.map_err(|error| error.to_string())
}

#[test]
fn every_record_is_written_as_it_was_read() {
    let (grid, mut bytes) = (grid(), Vec::new());
    let mut writer = TraceWriter::new(&mut bytes, &grid);
    read(EVERY_RECORD).unwrap().iter().for_each(|record| writer.write(record).unwrap());
    drop(writer);
    assert_eq!(String::from_utf8(bytes).unwrap(), EVERY_RECORD);
}

#[test]
fn what_other_tools_add_is_ignored() {
    let text = "\u{feff}{\"ev\":\"note\",\"by\":5}\r\n\r\n{\"t\":1,\"ev\":\"event\",\"do\":\"hail\"}\n{\"t\":2,\"ev\":\"done\",\"host\":{}}";
    assert_eq!(read(text), Ok(vec![Record { t: 2.0, ev: Ev::Done }]));
}

#[test]
fn a_bad_line_s_error_names_the_file_the_line_and_the_cause() {
    for (line, message) in [
        (r#"{"t":2,"ev":"ready","by":"X"}"#, r#"trace.jsonl: line 2, by: unknown switch "X""#),
        (r#"{"t":2,"ev":"ready"}"#, r#"trace.jsonl: line 2: the field "by" is missing"#),
        (r#"{"t":0,"ev":"done"}"#, "trace.jsonl: line 2: time goes back from 1 to 0 ms"),
        (r#"{"t":2,"ev":"rea"#, "trace.jsonl: line 2, column 16: the file is cut short"),
    ] {
        let error = read(&format!("{{\"t\":1,\"ev\":\"ready\",\"by\":\"T\"}}\n{line}\n")).unwrap_err();
        assert!(error.starts_with(message), "{error}");
    }
}

#[test]
fn a_record_is_small_enough_to_keep_millions() {
    assert!(size_of::<Record>() <= 40);
}

//! Writes traces by hand, in few words: `"1000 fault n1; 1080 trips BN; 1500 opens N1"`.

use larkspur_check::{Excuse, Promise, Report, check};
use larkspur_grid::{Grid, Position};
use larkspur_scenario::{Ev, Event, Record, Scenario};
use serde_json::{Value, json};

/// A fault in n1, located and isolated, which leaves n2 and n3 dark.
pub const ISOLATED: &str = "1000 fault n1; 1080 trips BN; 1110 located BN n1; 1520 opens N1";

pub struct Bench {
    grid: Value,
    network: Value,
    scheduled: Vec<Value>,
    duration_ms: f64,
    skew_ms: Option<f64>,
    stamp_ms: Option<f64>,
}

/// North -BN- n1 -N1- n2 -N2- n3 -(T)- s2 -S1- s1 -BS- South. Each section has 1 MW and each breaker 4 MW.
pub fn bench() -> Bench {
    Bench::of(
        "North South",
        "n1 n2 n3 s1 s2",
        "BN North n1; N1 n1 n2; N2 n2 n3; T n3 s2; S1 s1 s2; BS South s1",
    )
}

/// n2's only backup comes down a line of sections, from c0 to the last.
pub fn far_backup(last: u32) -> Bench {
    let sections: String = (0..=last).map(|n| format!(" c{n}")).collect();
    let switches: String = (1..=last).map(|n| format!("; S{n} c{} c{n}", n - 1)).collect();
    let switches = format!("BN X n1; N1 n1 n2; T n2 c{last}; B Y c0{switches}");
    Bench::of("X Y", &format!("n1 n2{sections}"), &switches).set("B", "rating_kw", 1e6)
}

impl Bench {
    /// A switch whose id starts with B is a breaker, and one that starts with T is normally open.
    pub fn of(sources: &str, sections: &str, switches: &str) -> Bench {
        let grid = json!({
            "format": 1,
            "name": "bench",
            "sources": sources.split(' ').map(|id| json!({"id": id})).collect::<Vec<_>>(),
            "sections": sections.split(' ').map(|id| json!({"id": id, "load_kw": 1000})).collect::<Vec<_>>(),
            "switches": [],
        });
        switches.split(';').fold(
            Bench {
                grid,
                network: json!({}),
                scheduled: Vec::new(),
                duration_ms: 20_000.0,
                skew_ms: None,
                stamp_ms: None,
            },
            Bench::with,
        )
    }

    pub fn with(mut self, switch: &str) -> Bench {
        let [id, a, b] = switch.split_whitespace().collect::<Vec<_>>()[..] else { panic!("{switch}") };
        let normal = if id.starts_with('T') { "open" } else { "closed" };
        let mut switch = json!({"id": id, "ends": [a, b], "kind": "switch", "normal": normal});
        if id.starts_with('B') {
            (switch["kind"], switch["rating_kw"]) = (json!("breaker"), json!(4000));
        }
        self.grid["switches"].as_array_mut().unwrap().push(switch);
        self
    }

    pub fn set(mut self, id: &str, field: &str, value: impl Into<Value>) -> Bench {
        let lists = self.grid.as_object_mut().unwrap().values_mut().filter_map(Value::as_array_mut);
        lists.flatten().find(|object| object["id"] == id).unwrap()[field] = value.into();
        self
    }

    pub fn setting(mut self, field: &str, value: impl Into<Value>) -> Bench {
        self.grid[field] = value.into();
        self
    }

    pub fn network(self, network: Value) -> Bench {
        Bench { network, ..self }
    }

    pub fn until(self, duration_ms: f64) -> Bench {
        Bench { duration_ms, ..self }
    }

    pub fn with_drivers(self) -> Bench {
        Bench { skew_ms: Some(100.0), ..self }
    }

    pub fn with_dated_logs(self) -> Bench {
        Bench { stamp_ms: Some(4.0), ..self.with_drivers() }
    }

    pub fn with_stamps(self, stamp_ms: f64) -> Bench {
        Bench { stamp_ms: Some(stamp_ms), ..self.with_drivers() }
    }

    pub fn scheduled(mut self, event: Value) -> Bench {
        self.scheduled.push(event);
        self
    }

    pub fn grid(&self) -> Grid {
        Grid::from_json(&self.grid.to_string()).unwrap()
    }

    /// `opens` and `closes` write the command too. Every controller sees each move 50 ms later, except
    /// those named after it. A condition with `for_ms` gets its `end`. In a `detail`, `~` stands for a space.
    pub fn judge(&self, script: &str) -> Report {
        let grid = self.grid();
        let scenario =
            json!({"duration_ms": self.duration_ms, "network": self.network, "events": self.scheduled});
        let scenario = Scenario {
            skew_ms: self.skew_ms,
            stamp_ms: self.stamp_ms,
            ..Scenario::parse(&scenario.to_string(), &grid).unwrap()
        };
        let mut records: Vec<Record> = script.split(';').flat_map(|step| records(&grid, step)).collect();
        if !script.contains("no_done") {
            records.push(Record { t: self.duration_ms, ev: Ev::Done });
        }
        records.retain(|record| record.t <= self.duration_ms);
        records.sort_by(|a, b| a.t.total_cmp(&b.t));
        check(&grid, &scenario, &records)
    }

    #[track_caller]
    pub fn breaks(&self, promise: Promise, script: &str, words: &str) {
        let report = self.judge(script);
        let is_it = |one: &larkspur_check::Violation| one.promise == promise && one.sentence.contains(words);
        assert!(report.violations.iter().any(is_it), "{report}");
        assert_eq!(report.exit_status(), if promise == Promise::Harness { 2 } else { 1 }, "{report}");
    }

    #[track_caller]
    pub fn keeps(&self, promise: Promise, script: &str) {
        let report = self.judge(script);
        let verdict = report.verdict(promise);
        assert!(verdict.broken == 0 && verdict.held > 0 && report.exit_status() < 2, "{report}");
    }

    #[track_caller]
    pub fn excuses(&self, promise: Promise, script: &str, excuse: Excuse) {
        let report = self.judge(script);
        let verdict = report.verdict(promise);
        assert!(
            verdict.broken == 0 && verdict.excused.contains_key(&excuse) && report.exit_status() < 2,
            "{report}"
        );
    }
}

fn records(grid: &Grid, step: &str) -> Vec<Record> {
    let words: Vec<&str> = step.split_whitespace().collect();
    let [t, verb, ref rest @ ..] = words[..] else { return Vec::new() };
    let t: f64 = t.parse().unwrap();
    let (fields, args): (Vec<&str>, Vec<&str>) = rest.iter().partition(|word| word.contains('='));
    let record = |t: f64, ev: &str, mut object: Value| {
        (object["t"], object["ev"]) = (json!(t), json!(ev));
        for (name, value) in fields.iter().filter_map(|field| field.split_once('=')) {
            let text = if name == "detail" { value.replace('~', " ") } else { value.to_owned() };
            object[name] = serde_json::from_str(value).unwrap_or(json!(text));
        }
        Record::parse(&object.to_string(), grid).unwrap().unwrap_or_else(|| panic!("{step}"))
    };
    let moved = |to: &str, cause: &str| {
        let switch = grid.switch_index(args[0]).unwrap();
        let command = record(t - grid.operate_ms(switch), "command", json!({"switch": args[0], "to": to}));
        let position = record(t, "position", json!({"switch": args[0], "to": to, "cause": cause}));
        let seeing = grid
            .domain_switches(switch)
            .into_iter()
            .filter(|&by| !args[1..].contains(&grid.switches()[by].id.as_str()));
        let views = seeing.map(|by| {
            let position = if to == "open" { Position::Open } else { Position::Closed };
            Record { t: t + 50.0, ev: Ev::View { by, switch, position, version: t as u64 } }
        });
        (cause == "command").then_some(command).into_iter().chain([position]).chain(views).collect()
    };
    let event = |mut object: Value| {
        object["do"] = json!(verb);
        let start = record(t, "event", object);
        let Ev::Event(event) = &start.ev else { unreachable!() };
        let end =
            event.for_ms.map(|for_ms| Record { t: t + for_ms, ev: Ev::End(Box::new(Event::clone(event))) });
        [start].into_iter().chain(end).collect()
    };
    let number = |word: &str| word.parse::<u64>().unwrap();
    let object = match (verb, &args[..]) {
        ("opens", _) => return moved("open", "command"),
        ("closes", _) => return moved("closed", "command"),
        ("trips", _) => return moved("open", "trip"),
        ("yields", _) => return moved("open", "other"),
        ("recloses", _) => return moved("closed", "reclose"),
        ("drops", _) => return moved("open", "hand"),
        ("fault" | "repair" | "tag" | "untag" | "load" | "solar", [section]) => {
            return event(json!({"section": section}));
        }
        ("source_off", [source]) => return event(json!({"source": source})),
        ("cut" | "slow" | "lossy", between) => return event(json!({"between": between})),
        ("located" | "cleared" | "repair_report", [by, section]) => json!({"by": by, "section": section}),
        ("view", [by, switch, position, version]) => {
            json!({"by": by, "switch": switch, "position": position, "version": number(version)})
        }
        ("unsure", [by, switch]) => json!({"by": by, "switch": switch}),
        ("synced" | "recovered", [by, version]) => json!({"by": by, "version": number(version)}),
        ("ack", [by, position, version]) => {
            json!({"by": by, "position": position, "version": number(version)})
        }
        ("refused", [by, reason, sections @ ..]) => json!({"by": by, "reason": reason, "sections": sections}),
        ("served", [by, request]) => json!({"by": by, "do": request}),
        ("command", [switch, to]) => json!({"switch": switch, "to": to}),
        ("lost", between) => json!({"between": between, "since_ms": t - 400.0}),
        ("latch", [switch, latch]) => json!({"switch": switch, "latch": latch, "set": true}),
        ("hot_line", [switch, section]) => json!({"switch": switch, "section": section}),
        ("ready", [by]) => json!({"by": by}),
        (_, [switch]) => return event(json!({"switch": switch})),
        _ => json!({}),
    };
    vec![record(t, verb, object)]
}

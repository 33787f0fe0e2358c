//! Pairs of histories that differ only in what a dead controller would have sensed.

use larkspur_core::Healer;
use larkspur_grid::{Grid, Position};
use larkspur_lab::{Fleet, Observer};
use larkspur_scenario::{Ev, Record, Scenario};
use serde_json::{Value, json};

/// S -B- a, with b beyond W and c beyond X.
fn grid(reclose_ms: &[u32]) -> Grid {
    let file = json!({
        "sources": [{"id": "S"}],
        "sections": [{"id": "a", "load_kw": 100}, {"id": "b", "load_kw": 100}, {"id": "c", "load_kw": 100}],
        "switches": [
            {"id": "B", "ends": ["S", "a"], "kind": "breaker", "normal": "closed", "rating_kw": 999, "reclose_ms": reclose_ms},
            {"id": "W", "ends": ["a", "b"], "kind": "switch", "normal": "closed"},
            {"id": "X", "ends": ["a", "c"], "kind": "switch", "normal": "closed"},
        ],
    });
    Grid::from_json(&file.to_string()).unwrap()
}

const B: usize = 0;
const W: usize = 1;

#[derive(Default)]
struct World {
    /// To the millisecond.
    readings: Vec<(u32, usize, String)>,
    moves: Vec<(u32, usize, Position)>,
}

impl Observer for World {
    fn record(&mut self, record: Record) {
        if let Ev::Position { switch, to, .. } = record.ev {
            self.moves.push((record.t.round() as u32, switch, to));
        }
    }

    fn watches(&self, _: usize) -> bool {
        true
    }

    fn note(&mut self, t: f64, by: usize, text: String) {
        self.readings.extend(text.starts_with("reads").then_some((t.round() as u32, by, text)));
    }
}

impl World {
    fn of(grid: &Grid, events: &[Value]) -> World {
        let scenario = json!({"format": 1, "seed": 1, "duration_ms": 45_000, "events": events});
        let mut world = World::default();
        Fleet::new(grid)
            .run::<Healer>(&Scenario::parse(&scenario.to_string(), grid).unwrap(), &mut world)
            .unwrap();
        world
    }

    fn read_before(&self, ms: u32) -> &[(u32, usize, String)] {
        let read = &self.readings[..self.readings.partition_point(|&(t, ..)| t < ms)];
        assert!(read.iter().any(|(.., text)| text.contains("Into")), "no fault current was read");
        read
    }

    fn first(&self, switch: usize, to: Position) -> Option<u32> {
        self.moves.iter().find(|&&(_, moved, position)| (moved, position) == (switch, to)).map(|&(t, ..)| t)
    }
}

#[test]
fn a_dead_breakers_lockout_is_waited_out_because_a_dip_reads_as_a_shot() {
    let events = [
        json!({"at_ms": 0, "do": "kill", "switch": "B"}),
        json!({"at_ms": 20_000, "do": "fault", "section": "b"}),
        json!({"at_ms": 20_079.999, "do": "source_off", "source": "S", "for_ms": 10_000.001}),
    ];
    let [locked_out, still_trying] =
        [&events[..2], &events].map(|events| World::of(&grid(&[10_000]), events));
    assert_eq!(locked_out.first(B, Position::Closed), Some(30_080));
    assert_eq!(still_trying.first(B, Position::Closed), Some(40_160));
    assert_eq!(locked_out.read_before(40_160), still_trying.read_before(40_160));
    assert!(locked_out.first(W, Position::Open) > Some(40_160));
}

/// X is bypassed, and then faults strike b and c at once.
fn two_faults() -> [Value; 4] {
    [
        json!({"at_ms": 0, "do": "kill", "switch": "X"}),
        json!({"at_ms": 4000, "do": "bypass", "switch": "X"}),
        json!({"at_ms": 20_000, "do": "fault", "section": "b"}),
        json!({"at_ms": 20_000, "do": "fault", "section": "c"}),
    ]
}

#[test]
fn a_fault_behind_a_bypassed_switch_reads_as_none_so_the_merged_section_stays_dark_either_way() {
    let events = two_faults();
    let [one, two] = [&events[..3], &events].map(|events| World::of(&grid(&[]), events));
    assert_eq!(one.read_before(45_000), two.read_before(45_000));
    assert_eq!(two.first(B, Position::Closed), None);
}

#[test]
fn it_comes_back_once_a_crew_has_patrolled_it() {
    let mut events = two_faults();
    events[3] = json!({"at_ms": 30_000, "do": "repair", "section": "a"});
    let closed_at = World::of(&grid(&[]), &events).first(B, Position::Closed);
    assert!(matches!(closed_at, Some(30_000..35_000)), "{closed_at:?}");
}

#[test]
fn it_needs_no_patrol_if_the_current_crossed_every_part_or_the_grid_accepts_hidden_faults() {
    let [mut chain, mut accepting] = [(); 2].map(|()| grid(&[]).file().clone());
    chain.switches[W].ends[0] = "c".into();
    accepting.accept_hidden_faults = true;
    for file in [chain, accepting] {
        let closed_at = World::of(&Grid::new(file).unwrap(), &two_faults()[..3]).first(B, Position::Closed);
        assert!(matches!(closed_at, Some(20_000..25_000)), "{closed_at:?}");
    }
}

//! The checker calls an order late after 5 s, whether its answer comes then or never. This tells the two apart.

use crate::support::TWO_FEEDERS;
use larkspur_grid::Grid;
use larkspur_scenario::{Action, Ev, Record, Request};

/// A controller counts as up this long after a restart, even if it is not ready.
const RESTART_MS: f64 = 5000.0;

#[derive(Clone, Default)]
struct Controller<'a> {
    /// The kills and pauses in force.
    outages: u32,
    starting_until: f64,
    owed: Vec<(Request, Option<usize>, &'a Record)>,
}

impl Controller<'_> {
    /// A refusal doesn't name a tag's section.
    fn answer(&mut self, request: Request, section: Option<usize>) {
        let answered = self
            .owed
            .iter()
            .position(|&(asked, about, _)| asked == request && (section.is_none() || about == section));
        if let Some(oldest) = answered {
            self.owed.remove(oldest);
        }
    }
}

/// The orders that were neither served nor refused, though their controllers were up from then to the end.
pub fn unanswered(grid: &Grid, records: &[Record]) -> Vec<String> {
    let mut controllers = vec![Controller::default(); grid.switches().len()];
    for record in records {
        match &record.ev {
            Ev::Event(event) => {
                if let Action::Kill { switch, .. } | Action::Pause { switch } = event.action {
                    controllers[switch].outages += 1;
                    controllers[switch].owed.clear();
                } else if let Some((request, switch)) = event.action.request(grid) {
                    let controller = &mut controllers[switch];
                    let is_tag = matches!(request, Request::Tag | Request::Untag);
                    if controller.outages == 0 && record.t >= controller.starting_until {
                        controller.owed.push((request, is_tag.then(|| event.action.subject()), record));
                    }
                }
            }
            Ev::End(event) => {
                if let Action::Kill { switch, .. } | Action::Pause { switch } = event.action {
                    let controller = &mut controllers[switch];
                    controller.outages -= 1;
                    if matches!(event.action, Action::Kill { .. }) {
                        controller.starting_until = record.t + RESTART_MS;
                    }
                }
            }
            &Ev::Ready { by } => controllers[by].starting_until = record.t,
            &Ev::Served { by, request, section, .. } => controllers[by].answer(request, section),
            Ev::Refused(refusal) => {
                if let Some(request) = refusal.request {
                    controllers[refusal.by].answer(request, None);
                }
            }
            _ => {}
        }
    }
    controllers
        .iter()
        .flat_map(|controller| &controller.owed)
        .map(|(.., order)| order.to_json(grid))
        .collect()
}

#[test]
fn only_an_answer_or_an_outage_of_its_controller_settles_an_order() {
    let grid = Grid::load(TWO_FEEDERS).unwrap();
    let fields = |word: &str| match word {
        "open" | "close" | "kill" | "pause" => format!(r#""ev": "event", "do": "{word}", "switch": "T""#),
        "restart" => r#""ev": "end", "do": "kill", "switch": "T""#.into(),
        "resume" => r#""ev": "end", "do": "pause", "switch": "T""#.into(),
        "other-dies" => r#""ev": "event", "do": "kill", "switch": "N1""#.into(),
        "other-serves" => r#""ev": "served", "by": "N1", "do": "open""#.into(),
        "moves" => r#""ev": "position", "switch": "T", "to": "closed", "cause": "command""#.into(),
        "dark" => r#""ev": "refused", "by": "T", "reason": "no_path", "sections": ["n1"]"#.into(),
        "refused" => r#""ev": "refused", "by": "T", "reason": "unsafe", "do": "open""#.into(),
        _ => format!(r#""ev": "{word}", "by": "T", "do": "open""#),
    };
    for (script, owed) in [
        ("open served", 0),
        ("open refused", 0),
        ("open kill", 0),
        ("open pause resume", 0),
        ("kill open", 0),
        ("kill restart open ready", 0),
        ("kill pause resume open", 0),
        ("open", 1),
        ("served open", 1),
        ("open open served", 1),
        ("close served refused", 1),
        ("close moves", 1),
        ("open other-dies other-serves dark", 1),
        ("pause resume open", 1),
        ("kill restart ready open", 1),
        ("kill restart dark dark open", 1),
    ] {
        let line = |(step, word)| format!(r#"{{"t": {}, {}}}"#, 2000 * step, fields(word));
        let lines = script.split(' ').enumerate().map(line);
        let records: Vec<_> = lines.map(|line| Record::parse(&line, &grid).unwrap().unwrap()).collect();
        assert_eq!(unanswered(&grid, &records).len(), owed, "{script}");
    }
}

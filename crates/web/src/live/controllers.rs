//! Questions and orders that the page puts to the controllers themselves, as any operator's client would.

use super::Cluster;
use super::press::Press;
use crate::chart::{Item, end_of};
use axum::http::StatusCode;
use larkspur_grid::{Grid, Holder, Label};
use larkspur_grid::{Position, Reason, Side};
use larkspur_mesh::{Order, OrderId};
use larkspur_operator::Contact;
use larkspur_operator::Error;
use larkspur_operator::OperatorName;
use larkspur_operator::inquiry::{Console, OrderReport, OrdersReport, Owner};
use larkspur_operator::inquiry::{TagRow, TagsReport};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

const QUESTION_PATIENCE: Duration = Duration::from_secs(1);
const ORDER_PATIENCE: Duration = Duration::from_secs(10);
/// A return to normal and an approval go along the whole feeder.
pub const FEEDER_PATIENCE: Duration = Duration::from_secs(35);

pub type Reply<T> = Result<T, (StatusCode, String)>;

#[derive(Serialize)]
pub struct Belief {
    at: usize,
    position: Option<Position>,
    /// As text, since a JavaScript number would round it.
    version: Option<String>,
    /// That switch's own controller is silent, so the position is only the last known.
    silent: bool,
}

/// `OrderRequest` in pages/js/types.d.ts.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrderRequest {
    r#do: Request,
    switch: Option<String>,
    section: Option<String>,
    /// The switches that are to take an order about a section. With none, it goes to the whole boundary.
    #[serde(default)]
    at: Vec<String>,
    /// Of a tag or a stop. They are text here, so that a bad one is answered with a sentence.
    holder: Option<String>,
    reference: Option<String>,
    #[serde(default)]
    unknown_holders: bool,
    #[serde(default)]
    no_reclose: bool,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Request {
    Open,
    Close,
    Release,
    Normalize,
    Tag,
    Untag,
    Repaired,
    AutomationOff,
    AutomationOffEverywhere,
    AutomationOn,
    AutomationOnEverywhere,
    AdviseOnly,
    Approve,
}

impl OrderRequest {
    /// The holder and the reference, or a sentence that says what is wrong with them.
    fn card(&self) -> Result<(Holder, Option<Label>), String> {
        let label = |text: &Option<String>| {
            text.as_deref()
                .map(str::parse::<Label>)
                .transpose()
                .map_err(|error| capitalized(&format!("{error}.")))
        };
        let holder = Holder::chosen(label(&self.holder)?, self.unknown_holders)
            .ok_or("Unknown holders have no name.")?;
        let reference = label(&self.reference)?;
        let is_plain_off = matches!(self.r#do, Request::AutomationOff) && holder.name().is_none();
        if is_plain_off && (self.no_reclose || reference.is_some() || self.unknown_holders) {
            return Err("Name the holder of that stop.".to_owned());
        }
        Ok((holder, reference))
    }

    /// None for an order to the whole fleet.
    pub fn item(&self, grid: &Grid) -> Option<Item> {
        let section = self.section.as_ref().and_then(|id| grid.section_index(id));
        let switch = self.switch.as_ref().and_then(|id| grid.switch_index(id));
        match self.r#do {
            Request::AutomationOffEverywhere | Request::AutomationOnEverywhere => None,
            Request::Tag | Request::Untag | Request::Repaired => section.map(|it| Item::section(grid, it)),
            _ => switch.map(Item::Switch),
        }
    }
}

/// As `ask` takes it.
impl fmt::Display for OrderRequest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (verb, subject) = match self.r#do {
            Request::Open => ("open", &self.switch),
            Request::Close => ("close", &self.switch),
            Request::Release => ("release", &self.switch),
            Request::Normalize => ("normalize", &self.switch),
            Request::Tag => ("tag", &self.section),
            Request::Untag => ("untag", &self.section),
            Request::Repaired => ("repaired", &self.section),
            Request::AutomationOff => ("automation off", &self.switch),
            Request::AutomationOffEverywhere => return f.write_str("automation off --all"),
            Request::AutomationOn => ("automation on", &self.switch),
            Request::AutomationOnEverywhere => return f.write_str("automation on --all"),
            Request::AdviseOnly => ("automation advise", &self.switch),
            Request::Approve => ("approve", &self.switch),
        };
        write!(f, "{verb} {}", subject.as_deref().unwrap_or_default())?;
        self.holder.iter().try_for_each(|holder| write!(f, " for {holder:?}"))?;
        if self.no_reclose {
            f.write_str(" with no reclosing")?;
        }
        if self.unknown_holders { f.write_str(" for unknown holders") } else { Ok(()) }
    }
}

#[derive(Serialize)]
#[serde(tag = "outcome", content = "detail", rename_all = "snake_case")]
pub enum Ending {
    Done(String),
    Refused(String),
    Unsent(String),
    Unknown(String),
    /// Not every controller has confirmed an order for them all.
    Partly(String),
}

pub fn view(cluster: &Cluster, switch: usize) -> Reply<Vec<Belief>> {
    let id = &cluster.grid.switches().get(switch).ok_or_else(|| unknown("controller"))?.id;
    let view = console(cluster)?.view(contact(cluster, id)?);
    let view = view.map_err(|_| silence(format!("The controller of {id} does not answer.")))?;
    let beliefs = view.switches.into_iter().filter_map(|row| {
        let (version, silent) = (row.version.map(|version| version.to_string()), row.owner == Owner::Silent);
        Some(Belief { at: cluster.grid.switch_index(&row.switch)?, position: row.position, version, silent })
    });
    Ok(beliefs.collect())
}

pub fn why_dark(cluster: &Cluster, node: usize) -> Reply<String> {
    let section =
        end_of(&cluster.grid, node).section().and_then(|section| cluster.grid.sections().get(section));
    let id = &section.ok_or_else(|| unknown("section"))?.id;
    let why = console(cluster)?.why(id);
    Ok(why.map_err(|_| silence(format!("No controller on the boundary of {id} answers.")))?.to_string())
}

pub fn order(cluster: &Cluster, press: Press, user: OperatorName, request: &OrderRequest) -> Reply<Ending> {
    let (grid, id) = (&cluster.grid, OrderId(press.id));
    let order = |side| match request.r#do {
        Request::Open => Order::Open,
        Request::Close => Order::Close,
        Request::Release => Order::Release,
        Request::Normalize => Order::Normalize,
        Request::Tag => Order::HotLine(side, true),
        Request::Untag => Order::HotLine(side, false),
        Request::Repaired => Order::Repaired(side),
        Request::AutomationOff | Request::AutomationOffEverywhere => Order::Automation(false),
        Request::AutomationOn | Request::AutomationOnEverywhere => Order::Automation(true),
        Request::AdviseOnly => Order::AdviseOnly,
        Request::Approve => Order::Approve,
    };
    if matches!(request.r#do, Request::AutomationOffEverywhere | Request::AutomationOnEverywhere) {
        let console = Console::new(Arc::clone(&cluster.roster), ORDER_PATIENCE).map_err(failure)?;
        // A start ends no stop that came after its select.
        let is_start = matches!(request.r#do, Request::AutomationOnEverywhere);
        let console = if is_start { console.dated(press.date(cluster)) } else { console };
        let report = console.signed(user).set_automation_everywhere(id, order(Side::A));
        let said = report.to_string().replace('\n', " ");
        return Ok(if report.done { Ending::Done(said) } else { Ending::Partly(said) });
    }
    let (holder, reference) = match request.card() {
        Ok(card) => card,
        Err(sentence) => return Ok(Ending::Unsent(sentence)),
    };
    let reports = if matches!(request.r#do, Request::Tag | Request::Untag | Request::Repaired) {
        let name = request.section.as_deref().unwrap_or_default();
        let section = grid.section_index(name).ok_or_else(|| unknown("section"))?;
        let mut console =
            console_for(cluster, press, request.r#do, Item::section(grid, section))?.signed(user);
        let mut give = |at| match request.r#do {
            Request::Tag => console.tag(name, at, id, holder, reference),
            Request::Untag => console.untag(name, at, id, holder),
            _ => console.order_for_section(name, at, id, order),
        };
        if request.at.is_empty() {
            vec![give(None)]
        } else if matches!(request.r#do, Request::Untag) {
            let mut reports = console.untag_at_each(name, &request.at, id, holder);
            weigh_refusals(&mut reports, holder);
            reports
        } else {
            Vec::from_iter(request.at.iter().map(|at| give(Some(at))))
        }
    } else {
        let name = request.switch.as_deref().unwrap_or_default();
        let switch = grid.switch_index(name).ok_or_else(|| unknown("controller"))?;
        let mut console = console_for(cluster, press, request.r#do, Item::Switch(switch))?.signed(user);
        let contact = contact(cluster, name)?;
        vec![match (request.r#do, holder) {
            (Request::AutomationOff, Holder::Named(name)) => {
                console.stop(contact, id, name, reference, request.no_reclose)
            }
            (Request::AutomationOn, _) => console.lift_stop(contact, id, holder),
            _ => console.order(contact, id, order(Side::A)),
        }]
    };
    let stops = reports.iter().flatten().find_map(|report| report.still_stopped.as_ref());
    let stops = stops.map(|stops| stops.to_string().replace('\n', " "));
    let remaining = reports.iter().flatten().filter_map(|report| report.remaining.as_ref()).next_back();
    let remaining = remaining.map(warnings_of).or(stops);
    let mut ending = ending_of_all(reports);
    if let (Ending::Done(said) | Ending::Refused(said), Some(remaining)) = (&mut ending, remaining) {
        *said = format!("{said} {remaining}").trim().to_owned();
    }
    Ok(ending)
}

/// For an `untag` that went to several switches, and was done at some. One with nothing to lift doesn't make it a refusal.
fn weigh_refusals(reports: &mut [Result<OrdersReport, Error>], holder: Holder) {
    let done = reports.iter().flatten().filter(|report| report.done).flat_map(|report| &report.orders);
    let lifted_at = Vec::from_iter(done.map(|order| order.by.clone()));
    if lifted_at.is_empty() {
        return;
    }
    for OrdersReport { orders, remaining, .. } in reports.iter_mut().flatten() {
        orders.retain(|order| {
            let has_none = remaining.as_ref().is_some_and(|tags| tags.rules_out(holder, &order.by));
            !(has_none && order.reason == Some(Reason::HeldOpen))
        });
        orders.iter_mut().for_each(|order| order.allow_for_lifts(&lifted_at));
    }
}

/// What still hangs after an `untag`, and where more may.
fn warnings_of(remaining: &TagsReport) -> String {
    let TagsReport { tags, unknown } = remaining;
    let known = (!tags.is_empty()).then(|| format!("It is STILL TAGGED by {}.", TagRow::list(tags)));
    Vec::from_iter(known.into_iter().chain(unknown.iter().map(ToString::to_string))).join(" ")
}

fn ending_of_all(results: Vec<Result<OrdersReport, Error>>) -> Ending {
    let (mut reports, mut unsent) = (Vec::new(), Vec::new());
    for result in results {
        match result {
            Ok(report) => reports.extend(report.orders),
            Err(Error::Unanswered(_)) => {
                return Ending::Unknown("A controller did not answer, and may yet act.".to_owned());
            }
            Err(error) => unsent.push(capitalized(&format!("{error}."))),
        }
    }
    match (unsent.join(" "), reports.is_empty()) {
        (why, _) if why.is_empty() => ending(&reports),
        (why, true) => Ending::Unsent(why),
        (why, false) => Ending::Unknown(format!("Only a part of it was sent. {why}")),
    }
}

fn console_for(cluster: &Cluster, press: Press, request: Request, item: Item) -> Reply<Console> {
    let is_for_feeder = matches!(request, Request::Normalize | Request::Approve);
    let patience = if is_for_feeder { FEEDER_PATIENCE } else { ORDER_PATIENCE };
    let console = Console::new(Arc::clone(&cluster.roster), patience).map_err(failure)?;
    let console = console.with_grid(Arc::clone(&cluster.grid));
    match request {
        // A protection counts from now. Dated at its select, it would yield to a lift that was selected before it stood.
        Request::Open | Request::Tag => Ok(console),
        // Each of these protects, and ends the other.
        Request::AutomationOff | Request::AdviseOnly => Ok(console.dated(press.date(cluster).selected())),
        _ => Ok(console.dated(press.date_lift(cluster, item)?)),
    }
}

/// What several controllers' answers come to. Any doubt outweighs a refusal.
fn ending(reports: &[OrderReport]) -> Ending {
    const DOUBT: &str = "Outcome unknown: ";
    let mut details: Vec<&str> = reports.iter().filter_map(|report| report.detail.as_deref()).collect();
    details.dedup();
    let detail = details.join(" ");
    if detail.contains(DOUBT) {
        let mut parts = detail.split(DOUBT);
        let first = parts.next().unwrap_or_default().to_owned();
        Ending::Unknown(parts.fold(first, |said, part| said + &capitalized(part)))
    } else if reports.iter().all(|report| report.outcome == "done") {
        Ending::Done(detail)
    } else {
        Ending::Refused(detail)
    }
}

pub fn capitalized(text: &str) -> String {
    let mut letters = text.chars();
    letters.next().into_iter().flat_map(char::to_uppercase).chain(letters).collect()
}

/// Each question has its own socket, so that a dead controller holds up no other.
fn console(cluster: &Cluster) -> Reply<Console> {
    Console::new(Arc::clone(&cluster.roster), QUESTION_PATIENCE).map_err(failure)
}

fn contact<'c>(cluster: &'c Cluster, id: &str) -> Reply<&'c Contact> {
    cluster.roster.find(id).ok_or_else(|| unknown("controller"))
}

fn unknown(what: &str) -> (StatusCode, String) {
    (StatusCode::NOT_FOUND, format!("There is no such {what}."))
}

fn silence(sentence: String) -> (StatusCode, String) {
    (StatusCode::GATEWAY_TIMEOUT, sentence)
}

pub fn failure(error: Error) -> (StatusCode, String) {
    (StatusCode::INTERNAL_SERVER_ERROR, error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_order_that_went_out_may_yet_act() {
        // It takes the calls, and answers none.
        let silent = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let contact = Contact {
            id: "N1".into(),
            key: larkspur_grid::Key::of("N1"),
            address: silent.local_addr().unwrap(),
            secret: larkspur_mesh::Secret([0; 32]),
            badge: None,
            sections: ["n1", "n2"].map(String::from),
            sources: ["North"; 2].map(String::from),
        };
        let roster = Arc::new(larkspur_operator::Roster::new(vec![contact]));
        let mut console = Console::new(roster, Duration::from_millis(1)).unwrap();
        let mut untag = |at| {
            let result = console.order_for_section("n1", at, OrderId(1), |side| Order::HotLine(side, false));
            ending_of_all(vec![result])
        };
        assert!(matches!(untag(None), Ending::Unsent(why) if why.starts_with(r#"Controller "N1""#)));
        assert!(matches!(untag(Some("N1")), Ending::Unknown(_)));
    }

    #[test]
    fn an_untag_that_lifted_a_tag_is_not_told_as_refused() {
        let ending_if_n2_has = |name: &str| {
            let tag = TagRow {
                handed_on: false,
                kept_by: None,
                section: "n2".into(),
                switch: "N2".into(),
                whose: larkspur_operator::inquiry::Whose::Named,
                holder: name.parse().ok(),
                reference: None,
                since: None,
                confirmed: true,
            };
            let report = |by: &str, outcome, reason: Option<Reason>| {
                let orders = vec![OrderReport { id: 1, by: by.into(), outcome, reason, detail: None }];
                let remaining = Some(TagsReport { tags: vec![tag.clone()], unknown: Vec::new() });
                Ok(OrdersReport { done: reason.is_none(), orders, remaining, still_stopped: None })
            };
            let mut reports =
                vec![report("N1", "done", None), report("N2", "refused", Some(Reason::HeldOpen))];
            weigh_refusals(&mut reports, Holder::Named("Ana".parse().unwrap()));
            ending_of_all(reports)
        };
        assert!(matches!(ending_if_n2_has("Bo"), Ending::Done(_)));
        assert!(matches!(ending_if_n2_has("Ana"), Ending::Unknown(said) if said.contains("lifted at N1")));
    }

    #[test]
    fn a_refusal_that_leaves_the_outcome_in_doubt_ends_as_unknown() {
        let refused = |detail: &str| {
            let detail = Some(detail.to_owned());
            let report = OrderReport { id: 1, by: "B".into(), outcome: "refused", reason: None, detail };
            serde_json::to_string(&ending(&[report])).unwrap()
        };
        assert_eq!(refused("N is held."), r#"{"outcome":"refused","detail":"N is held."}"#);
        assert_eq!(
            refused("N is silent. Outcome unknown: look at it."),
            r#"{"outcome":"unknown","detail":"N is silent. Look at it."}"#
        );
    }
}

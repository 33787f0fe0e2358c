//! Each order that is given through the console, with its giver and its outcome, for every page and for the log.

use super::controllers::{Ending, Reply};
use super::{Current, Origin};
use crate::chart::Item;
use larkspur_files::notice;
use larkspur_grid::Grid;
use larkspur_operator::OperatorName;
use larkspur_operator::record::Instant;

/// Writes the order down before it is given, and its outcome when it has one.
pub fn keep(
    current: &Current,
    user: OperatorName,
    order: &str,
    item: impl Fn(&Grid) -> Option<Item>,
    give: impl FnOnce() -> Reply<Ending>,
) -> Reply<Ending> {
    let user = user.as_str();
    write(current, &item, "order", format!("{user:?} orders {order}."));
    let reply = give();
    let (event, outcome, detail) = match &reply {
        Ok(Ending::Done(detail)) => ("order", "Done", detail),
        Ok(Ending::Refused(detail)) => ("order", "Refused", detail),
        Ok(Ending::Unsent(detail)) | Err((_, detail)) => ("order", "Not sent", detail),
        Ok(Ending::Unknown(detail)) => ("unsettled", "Outcome unknown", detail),
        Ok(Ending::Partly(detail)) => ("unsettled", "Only partly done", detail),
    };
    write(current, &item, event, format!("{outcome}: {order}, by {user:?}. {detail}").trim_end().into());
    reply
}

/// To the cluster of the moment, since the grid may have changed while the order ran.
fn write(current: &Current, item: impl Fn(&Grid) -> Option<Item>, event: &'static str, text: String) {
    let (cluster, now) = (current.get(), Instant::now());
    // A lab's trace has its orders.
    if matches!(cluster.origin, Origin::Field(_)) {
        notice!("{now:.3} {}", text.replace(char::is_control, " "));
        cluster.board().note(now.as_millisecond() as f64, event, text, item(&cluster.grid));
    }
}

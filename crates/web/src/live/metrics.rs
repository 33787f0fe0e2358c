//! The fleet's health for Prometheus.

use super::Cluster;
use super::controllers::Reply;
use axum::http::StatusCode;
use larkspur_operator::fleet::{FleetReport, Kind, Picture, Survey};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PATIENCE: Duration = Duration::from_secs(5);

type Labelled = Family<Vec<(&'static str, String)>, Gauge>;

/// Those who wait for the metrics. Only the thread that watches the fleet has its picture.
#[derive(Default)]
pub struct Scrapes(Mutex<Vec<Sender<String>>>);

impl Scrapes {
    pub fn answer(&self, text: impl Fn() -> String) {
        let waiting = std::mem::take(&mut *self.0.lock().unwrap_or_else(PoisonError::into_inner));
        waiting.into_iter().for_each(|scrape| _ = scrape.send(text()));
    }
}

/// A picture that is not live fails the scrape, so that old figures never pass for a healthy fleet.
pub fn scrape(cluster: &Cluster) -> Reply<String> {
    super::press::require_live(cluster)?;
    let (sender, answer) = channel();
    cluster.scrapes.0.lock().unwrap_or_else(PoisonError::into_inner).push(sender);
    let late = |_| (StatusCode::SERVICE_UNAVAILABLE, "The console has no picture of a fleet.".to_owned());
    answer.recv_timeout(PATIENCE).map_err(late)
}

pub fn render(survey: &Survey, picture: &Picture) -> String {
    let (grid, mut registry) = (survey.grid, Registry::with_prefix("larkspur"));
    let report = FleetReport::new(grid, picture);
    let alarms = report.conditions.iter().filter(|it| it.alarm).count();
    for (name, help, value) in [
        ("controllers", "Controllers in the grid", report.controllers as f64),
        ("controllers_answering", "Controllers that answer", report.answered as f64),
        ("feeders", "Feeders in the grid", report.feeders as f64),
        ("feeders_ready", "Feeders that are ready to heal", report.ready_to_heal as f64),
        ("alarms", "Alarms that stand", alarms as f64),
        ("dark_watts", "Planned load that is known to be dark", report.dark.kw * 1000.0),
        ("dark_customers", "Customers who are known to be dark", report.dark.customers as f64),
        ("unknown_watts", "Planned load that may be dark or live", report.unknown.kw * 1000.0),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    let [conditions, unready, links]: [Labelled; 3] = Default::default();
    for condition in &report.conditions {
        let kind = serde_json::json!(condition.kind).as_str().unwrap_or_default().to_owned();
        conditions.get_or_create(&vec![("kind", kind)]).inc();
        if condition.kind == Kind::NotReady {
            unready.get_or_create(&vec![("feeder", condition.id.clone())]).set(1);
        }
    }
    for (switch, status) in grid.switches().iter().zip(&survey.statuses) {
        for link in status.iter().flat_map(|it| &it.neighbours).filter(|it| !it.is_up() || it.health.is_poor)
        {
            let state = if link.is_up() { "poor" } else { "down" };
            let labels = vec![("at", switch.id.clone()), ("from", link.id.clone()), ("state", state.into())];
            links.get_or_create(&labels).set(1);
        }
    }
    registry.register("conditions", "The conditions that `ask status` lists, by kind", conditions);
    registry.register("feeder_not_ready", "Each feeder that is not ready to heal", unready);
    registry.register("link_trouble", "Each link that is poor or down", links);
    let mut text = String::new();
    encode(&mut text, &registry).expect("a String takes any text");
    text
}

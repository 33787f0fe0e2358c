//! What the page may ask of the server.

use super::Cluster;
use super::board::Update;
use super::controllers::{self, OrderRequest, Reply};
use super::guard::{self, Guard};
use super::press::{Press, require_live};
use crate::chart::Chart;
use crate::page;
use crate::sequence::subject;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router, middleware};
use larkspur_port::clock::monotonic;
use larkspur_scenario::{Action, Event};
use serde::Serialize;
use std::sync::Arc;

const MOST_BODY_BYTES: usize = 64 << 10;

type Shared = State<Arc<Cluster>>;

pub fn router(cluster: Arc<Cluster>, guard: Guard) -> Router {
    Router::new()
        .route("/", get(async || Html(page::live())))
        .route("/api/chart", get(chart))
        .route("/api/changes/{cursor}", get(changes))
        .route("/api/view/{switch}", get(view))
        .route("/api/why/{node}", get(why))
        .route("/api/events", post(strike))
        .route("/api/orders", post(order))
        .layer(DefaultBodyLimit::max(MOST_BODY_BYTES))
        .layer(middleware::from_fn_with_state(guard, guard::screen))
        .with_state(cluster)
}

async fn chart(State(cluster): Shared) -> Response {
    Json(Chart::whole(&cluster.grid)).into_response()
}

async fn changes(State(cluster): Shared, Path(cursor): Path<u64>) -> Json<Update> {
    Json(cluster.board().since(cursor))
}

async fn view(State(cluster): Shared, Path(switch): Path<usize>) -> Response {
    question(cluster, move |cluster| controllers::view(cluster, switch)).await
}

async fn why(State(cluster): Shared, Path(node): Path<usize>) -> Response {
    question(cluster, move |cluster| controllers::why_dark(cluster, node)).await
}

async fn order(State(cluster): Shared, headers: HeaderMap, Json(request): Json<OrderRequest>) -> Response {
    operate(cluster, headers, move |cluster, press| controllers::order(cluster, press, &request)).await
}

async fn strike(State(cluster): Shared, headers: HeaderMap, body: String) -> Response {
    // The picture answers for what came before this, and the lab for what comes after.
    let arrived = monotonic();
    operate(cluster, headers, move |cluster, press| {
        let event = Event::parse(&body, &cluster.grid)
            .map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
        if matches!(event.action, Action::Repair { .. } | Action::Release { .. }) {
            press.date_lift(cluster, subject(&cluster.grid, event.action))?;
        }
        (cluster.strike)(event, arrived).map_err(|why| (StatusCode::SERVICE_UNAVAILABLE, why))
    })
    .await
}

/// One that is abandoned while it waits its turn is never asked.
async fn question<T: Serialize + Send + 'static>(
    cluster: Arc<Cluster>,
    ask: impl FnOnce(&Cluster) -> Reply<T> + Send + 'static,
) -> Response {
    let turn = Arc::clone(&cluster.questions).acquire_owned().await;
    blocking(move || {
        let _turn = turn;
        ask(&cluster)
    })
    .await
}

async fn operate<T: Serialize>(
    cluster: Arc<Cluster>,
    headers: HeaderMap,
    act: impl FnOnce(&Cluster, Press) -> Reply<T> + Send + 'static,
) -> Response {
    blocking(move || {
        let press = Press::of(&cluster, &headers)?;
        cluster.presses.once(press, || {
            require_live(&cluster)?;
            act(&cluster, press)
        })
    })
    .await
}

/// Waits for a controller or the lab off the server's thread, so that the picture keeps moving.
async fn blocking<T: Serialize + Send + 'static>(
    work: impl FnOnce() -> Reply<T> + Send + 'static,
) -> Response {
    match tokio::task::spawn_blocking(work).await {
        Ok(reply) => reply.map(Json).into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response(),
    }
}

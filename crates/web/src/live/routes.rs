//! What the page may ask of the server.

use super::board::Update;
use super::controllers::{self, OrderRequest, Reply};
use super::guard::{self, Access, Guard};
use super::logins::{Denial, Logins};
use super::press::{Press, require_live};
use super::work::{self, JobRequest, WorkRequest};
use super::{Cluster, Current, Origin};
use super::{metrics, order_log};
use crate::chart::Chart;
use crate::page;
use crate::sequence::subject;
use axum::extract::{DefaultBodyLimit, FromRef, Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router, middleware};
use headers::authorization::Basic;
use headers::{Authorization, HeaderMapExt};
use larkspur_operator::OperatorName;
use larkspur_port::clock::monotonic;
use larkspur_scenario::{Action, Event};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Instant;
use tokio::sync::Semaphore;

const MOST_BODY_BYTES: usize = 64 << 10;

type Shared = State<Arc<Cluster>>;

impl FromRef<Current> for Arc<Cluster> {
    fn from_ref(current: &Current) -> Self {
        current.get()
    }
}

pub fn router(current: Current, guard: Guard) -> Router {
    let doors = match &guard.access {
        Access::Logins(logins) => doors(logins.clone()),
        Access::Token(_) => Router::new().route("/metrics", get(scrape)),
    };
    doors
        .route("/", get(async || Html(page::live())))
        .route("/api/chart", get(chart))
        .route("/api/changes/{cursor}", get(changes))
        .route("/api/view/{switch}", get(view))
        .route("/api/why/{node}", get(why))
        .route("/api/sheet/{job}", get(sheet))
        .route("/api/work", post(carry_out))
        .route("/api/events", post(strike))
        .route("/api/orders", post(order))
        .layer(DefaultBodyLimit::max(MOST_BODY_BYTES))
        .layer(middleware::from_fn_with_state(guard, guard::screen))
        .with_state(current)
}

#[derive(Deserialize)]
struct Credentials {
    name: String,
    password: String,
}

fn doors(logins: Arc<Logins>) -> Router<Current> {
    // Each check of a password takes 19 MiB and a core, so they take turns.
    let turns = Arc::new(Semaphore::new(1));
    let admit = {
        let logins = logins.clone();
        move |name: String, password: String| {
            let logins = logins.clone();
            in_turn(turns.clone(), move || logins.log_in(Instant::now(), &name, &password).map_err(denied))
        }
    };
    let log_in = {
        let admit = admit.clone();
        move |Json(given): Json<Credentials>| async move { admit(given.name, given.password).await.map(Json) }
    };
    // Prometheus keeps no session, and sends a name and a password with each scrape.
    let scrape = {
        let logins = logins.clone();
        move |cluster: Shared, headers: HeaderMap| async move {
            let basic = headers.typed_get::<Authorization<Basic>>();
            let given =
                basic.ok_or((StatusCode::UNAUTHORIZED, "Give a user's name and password.".to_owned()))?;
            logins.log_out(&admit(given.username().into(), given.password().into()).await?);
            scrape(cluster).await
        }
    };
    let log_out = move |headers: HeaderMap| async move {
        logins.log_out(guard::token_of(&headers));
        Json(())
    };
    Router::new()
        .route("/api/login", post(log_in))
        .route("/api/logout", post(log_out))
        .route("/metrics", get(scrape))
}

fn denied(denial: Denial) -> (StatusCode, String) {
    let (status, sentence) = match denial {
        Denial::Wrong => (StatusCode::UNAUTHORIZED, "The name or the password is wrong."),
        Denial::NoUsers => {
            (StatusCode::SERVICE_UNAVAILABLE, "The console can read no user in its users file.")
        }
        Denial::TooSoon => (StatusCode::TOO_MANY_REQUESTS, "Too many tries. Wait 10 seconds."),
    };
    (status, sentence.into())
}

async fn scrape(State(cluster): Shared) -> Reply<Response> {
    let text = in_turn(Arc::clone(&cluster.questions), move || metrics::scrape(&cluster)).await?;
    Ok(([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], text).into_response())
}

async fn chart(State(cluster): Shared) -> Response {
    let mut chart = Chart::whole(&cluster.grid);
    chart.edition = matches!(cluster.origin, Origin::Field(_)).then(|| cluster.board().first_cursor());
    Json(chart).into_response()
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

async fn order(
    State(current): State<Current>,
    Extension(user): Extension<OperatorName>,
    headers: HeaderMap,
    Json(request): Json<OrderRequest>,
) -> Response {
    operate(current.get(), headers, move |cluster, press| {
        order_log::keep(
            &current,
            user,
            &request.to_string(),
            |grid| request.item(grid),
            || {
                require_live(cluster)?;
                controllers::order(cluster, press, user, &request)
            },
        )
    })
    .await
}

async fn sheet(State(cluster): Shared, Path(job): Path<String>) -> Response {
    question(cluster, move |cluster| {
        let job: JobRequest =
            serde_json::from_str(&job).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
        work::plan(cluster, &job)
    })
    .await
}

async fn carry_out(
    State(current): State<Current>,
    Extension(user): Extension<OperatorName>,
    headers: HeaderMap,
    Json(request): Json<WorkRequest>,
) -> Response {
    operate(current.get(), headers, move |cluster, press| {
        order_log::keep(
            &current,
            user,
            &request.job.to_string(),
            |grid| request.job.item(grid),
            || {
                require_live(cluster)?;
                work::carry_out(cluster, press, user, &request)
            },
        )
    })
    .await
}

async fn strike(State(cluster): Shared, headers: HeaderMap, body: String) -> Response {
    // The picture answers for what came before this, and the lab for what comes after.
    let arrived = monotonic();
    operate(cluster, headers, move |cluster, press| {
        require_live(cluster)?;
        let Origin::Lab(strike) = &cluster.origin else {
            return Err((StatusCode::NOT_FOUND, "Only a lab has events.".into()));
        };
        let event = Event::parse(&body, &cluster.grid)
            .map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
        if matches!(event.action, Action::Repair { .. } | Action::Release { .. }) {
            press.date_lift(cluster, subject(&cluster.grid, event.action))?;
        }
        strike(event, arrived).map_err(|why| (StatusCode::SERVICE_UNAVAILABLE, why))
    })
    .await
}

/// One that is abandoned while it waits its turn is never asked.
async fn question<T: Serialize + Send + 'static>(
    cluster: Arc<Cluster>,
    ask: impl FnOnce(&Cluster) -> Reply<T> + Send + 'static,
) -> Response {
    in_turn(Arc::clone(&cluster.questions), move || ask(&cluster)).await.map(Json).into_response()
}

async fn in_turn<T: Send + 'static>(
    turns: Arc<Semaphore>,
    work: impl FnOnce() -> Reply<T> + Send + 'static,
) -> Reply<T> {
    let turn = turns.acquire_owned().await;
    blocking(move || {
        let _turn = turn;
        work()
    })
    .await
}

async fn operate<T: Serialize>(
    cluster: Arc<Cluster>,
    headers: HeaderMap,
    act: impl FnOnce(&Cluster, Press) -> Reply<T> + Send + 'static,
) -> Response {
    let reply = blocking(move || {
        let press = Press::of(&cluster, &headers)?;
        cluster.presses.once(press, || act(&cluster, press))
    });
    reply.await.map(Json).into_response()
}

/// Waits for a controller or the lab off the server's thread, so that the picture keeps moving.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Reply<T> + Send + 'static) -> Reply<T> {
    tokio::task::spawn_blocking(work)
        .await
        .map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?
}

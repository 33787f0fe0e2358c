//! The live page's server. It watches a cluster and passes on what its user asks; it decides nothing.

mod board;
mod controllers;
mod guard;
mod press;
mod routes;

use crate::Error;
use board::Board;
use guard::Guard;
use larkspur_grid::Grid;
use larkspur_mesh::Time;
use larkspur_operator::Roster;
use larkspur_scenario::{Event, Record};
use press::Presses;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::Duration;
use tokio::sync::{Semaphore, oneshot};

/// Makes a scenario event happen now, or says why it can't. It must end no fault or hold that came after the given time,
/// which is on CLOCK_MONOTONIC.
pub type Strike = Box<dyn Fn(Event, Time) -> Result<(), String> + Send + Sync>;

/// How many questions to controllers may be under way at once. More wait their turn, but no order does.
const QUESTIONS_AT_ONCE: usize = 16;

/// Serves the page until it is dropped.
pub struct LivePage {
    cluster: Arc<Cluster>,
    url: String,
    server: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

struct Cluster {
    grid: Arc<Grid>,
    roster: Arc<Roster>,
    strike: Strike,
    board: Mutex<Board>,
    presses: Presses,
    questions: Arc<Semaphore>,
}

impl Cluster {
    fn board(&self) -> MutexGuard<'_, Board> {
        self.board.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl LivePage {
    pub fn start(
        address: SocketAddr,
        grid: Arc<Grid>,
        roster: Roster,
        strike: Strike,
    ) -> Result<LivePage, Error> {
        let cluster = Arc::new(Cluster {
            grid,
            roster: Arc::new(roster),
            strike,
            board: Mutex::new(Board::new()),
            presses: Presses::default(),
            questions: Arc::new(Semaphore::new(QUESTIONS_AT_ONCE)),
        });
        LivePage::serve(address, cluster).map_err(|cause| Error::Serve { address, cause })
    }

    fn serve(address: SocketAddr, cluster: Arc<Cluster>) -> io::Result<LivePage> {
        let listener = TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        let mut shown = listener.local_addr()?;
        if shown.ip().is_unspecified() {
            shown.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        let guard = Guard::new(address.ip());
        let url = format!("http://{shown}/#{}", guard.token);
        let router = routes::router(Arc::clone(&cluster), guard);

        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        runtime.spawn(axum::serve(listener, router).into_future());
        let (stop, stopped) = oneshot::channel();
        let thread = std::thread::Builder::new().name("live page".into()).spawn(move || {
            let _ = runtime.block_on(stopped);
            runtime.shutdown_background();
        })?;
        Ok(LivePage { cluster, url, server: Some((stop, thread)) })
    }

    /// The address to open. It holds the token, so whoever has it can give orders.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Takes every record of the cluster's trace, in order.
    pub fn observe(&self, record: &Record) {
        self.cluster.board().observe(&self.cluster.grid, record);
    }

    /// Says that every record older than `age` has been observed. The page is live only while this keeps up.
    pub fn caught_up(&self, age: Duration) {
        self.cluster.board().catch_up(age);
    }
}

impl Drop for LivePage {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.server.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

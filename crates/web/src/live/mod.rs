//! The live page's server. It watches a cluster and passes on what its user asks; it decides nothing.

mod board;
mod console;
mod controllers;
mod guard;
mod logins;
mod metrics;
mod order_log;
mod press;
mod routes;
mod server;
mod signs;
mod work;

pub use console::{ConsoleSettings, FleetConsole};
pub use logins::{ask_for_password, set_password};

use crate::Error;
use board::Board;
use guard::{Access, Guard};
use larkspur_grid::Grid;
use larkspur_mesh::Time;
use larkspur_operator::Roster;
use larkspur_scenario::{Event, Record};
use press::Presses;
use server::Server;
use std::net::SocketAddr;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tokio::sync::Semaphore;

/// Makes a scenario event happen now, or says why it can't. It must end no fault or hold that came after the given time,
/// which is on CLOCK_MONOTONIC.
pub type Strike = Box<dyn Fn(Event, Time) -> Result<(), String> + Send + Sync>;

/// How many questions to controllers may be under way at once. More wait their turn, but no order does.
const QUESTIONS_AT_ONCE: usize = 16;

/// Serves the page until it is dropped.
pub struct LivePage {
    cluster: Arc<Cluster>,
    server: Server,
}

/// Where the picture comes from.
enum Origin {
    Lab(Strike),
    Field(Sender<console::Refresh>),
}

/// The cluster that is being served. The console replaces it when the grid changes.
#[derive(Clone)]
struct Current(Arc<Mutex<Arc<Cluster>>>);

impl Current {
    fn new(cluster: Cluster) -> Current {
        Current(Arc::new(Mutex::new(Arc::new(cluster))))
    }

    fn get(&self) -> Arc<Cluster> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn set(&self, cluster: Cluster) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Arc::new(cluster);
    }
}

struct Cluster {
    grid: Arc<Grid>,
    roster: Arc<Roster>,
    origin: Origin,
    board: Mutex<Board>,
    presses: Presses,
    scrapes: metrics::Scrapes,
    questions: Arc<Semaphore>,
}

impl Cluster {
    fn new(grid: Arc<Grid>, roster: Arc<Roster>, origin: Origin, board: Board) -> Cluster {
        let questions = Arc::new(Semaphore::new(QUESTIONS_AT_ONCE));
        Cluster {
            grid,
            roster,
            origin,
            board: Mutex::new(board),
            presses: Presses::default(),
            scrapes: Default::default(),
            questions,
        }
    }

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
        let current = Current::new(Cluster::new(grid, Arc::new(roster), Origin::Lab(strike), Board::new()));
        let guard = Guard { access: Access::token(), on_loopback: address.ip().is_loopback() };
        Ok(LivePage { cluster: current.get(), server: Server::start(address, None, current, guard)? })
    }

    /// The address to open. It holds the token, so whoever has it can give orders.
    pub fn url(&self) -> &str {
        &self.server.url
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

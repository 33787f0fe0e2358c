//! What the gateway needs of a protocol's application layer. None of it does I/O.

use crate::commands::{Control, Instruction};
use crate::database::{Change, Database};
use crate::events::EventNumber;
use crate::kind::Point;
use crate::masters::Master;
use crate::outbox::Outgoing;
use larkspur_mesh::Time;
use larkspur_operator::FirstAsked;
use larkspur_operator::watch::Moment;
use std::time::Duration;
use tokio::sync::mpsc::Sender;

/// How often the link of a master that may command is tested, so that its commands have a recent date however quiet the
/// substation is.
pub const TEST_LINK_EVERY: Duration = Duration::from_secs(1);

pub trait Station {
    type Request;
    /// What a connection is given to send.
    type Unit: Clone;

    fn database(&mut self) -> &mut Database;

    /// Returns what the masters must be told.
    fn set(&mut self, point: Point, code: Option<u32>, moment: Moment) -> Vec<Change>;

    /// None for a point that the list doesn't have.
    fn unit(&self, change: Change) -> Option<Self::Unit>;

    fn handle(
        &mut self,
        now: Time,
        from: Master,
        up_to_date: FirstAsked,
        request: Self::Request,
    ) -> Response<Self::Unit>;

    /// What tells that a control's command is over, besides its outcome's point.
    fn termination(&mut self, control: Control, done: bool) -> Option<Self::Unit>;

    /// What a connection needs before the events that have waited for it, and again after them.
    fn opening(&mut self, master: Master) -> Option<Self::Unit>;

    /// What tells that the gateway has started afresh.
    fn restart(&self) -> Self::Unit;

    /// What tells one master that it has missed events.
    fn loss_of_events(&self) -> Vec<Self::Unit>;
}

pub struct Response<Unit> {
    pub replies: Vec<Unit>,
    pub order: Option<Instruction>,
}

impl<Unit> Response<Unit> {
    pub fn of(replies: Vec<Unit>) -> Self {
        Self { replies, order: None }
    }
}

/// What a connection tells the gateway.
pub enum Notice<S: Station> {
    /// What is put in this queue is sent, until the transfer ends.
    Started(Sender<Outgoing<S::Unit>>),
    Ended,
    /// It comes after every answer that the master sent before it, and before any that it sent later.
    Request(S::Request),
    Acknowledged(EventNumber),
    /// The master has answered something that was sent at this moment, so what it sends next is no older.
    Reached(FirstAsked),
}

/// A connection's way to the gateway.
pub struct Terms<S: Station> {
    /// Room for the events that are kept, and an interrogation or two.
    pub queue_length: usize,
    pub notices: Sender<(Master, Notice<S>)>,
}

impl<S: Station> Terms<S> {
    pub async fn tell(&self, master: Master, notice: Notice<S>) {
        // It fails only when the gateway itself is ending.
        let _ = self.notices.send((master, notice)).await;
    }
}

impl<S: Station> Clone for Terms<S> {
    fn clone(&self) -> Self {
        Self { queue_length: self.queue_length, notices: self.notices.clone() }
    }
}

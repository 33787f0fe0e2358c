//! The controller's two logs, written without holding up the protocol.

use crate::log::{Directory, Log, Moves, Operation, OrderRecord, Syncer};
use crate::port::DiskFault;
use crate::{Error, clock};
use larkspur_grid::{Key, Reason};
use larkspur_mesh::{Order, OrderId, Refusal, SyncToken, Time};
use std::collections::VecDeque;
use std::os::fd::RawFd;
use std::path::Path;

pub enum Logged {
    /// It is on the disk.
    Operation(SyncToken),
    NoOperation(SyncToken),
    /// The order may be acted on. With a broken disk a guard still is, since an operator may need to open the switch.
    Order(OrderId, Order),
    /// It would lift a protection, and a restart could forget that it had.
    NoOrder(OrderId, Order, Refusal),
    /// The orders of earlier lives, whose log could not be read at the start.
    Earlier(Vec<OrderRecord>),
}

pub struct Disk {
    pub moves: Moves,
    operations: Log<Operation>,
    token: Option<SyncToken>,
    recovered: Option<Operation>,
    orders: Log<OrderRecord>,
    /// Without one, a sync holds up the controller.
    syncer: Option<Syncer>,
    clock_offset_ms: i64,
    warnings: Vec<String>,
}

impl Disk {
    /// Returns the orders of earlier lives too.
    pub fn open(folder: &Path, owner: Key, clock_offset_ms: i64) -> Result<(Self, Vec<OrderRecord>), Error> {
        let (directory, mut warnings) = (Directory::new(folder), Vec::new());
        let (operations, mut last) = Log::open(&directory, owner, 1, &mut warnings)?;
        let (orders, taken) = Log::open(&directory, owner, usize::MAX, &mut warnings)?;
        let (recovered, syncer) = (last.pop(), Syncer::new());
        let moves = Moves::default();
        Ok((
            Self { moves, operations, token: None, recovered, orders, syncer, clock_offset_ms, warnings },
            taken,
        ))
    }

    /// It becomes readable when [`Disk::advance`] has something to say.
    pub fn descriptor(&self) -> Option<RawFd> {
        self.syncer.as_ref().map(Syncer::descriptor)
    }

    pub fn log_operation(&mut self, token: SyncToken, due: Time) {
        self.operations.append(
            Operation { entry: token.entry(), at_us: self.wall_clock_us(), why: self.moves.take_why() },
            due,
        );
        self.token = Some(token);
    }

    pub fn log_next_order(&mut self, queue: &mut VecDeque<OrderRecord>, due: Time) {
        if self.orders.is_idle()
            && let Some(record) = queue.pop_front()
        {
            self.orders.append(record, due);
        }
    }

    pub fn next_wake(&self) -> Option<Time> {
        self.operations.next_wake().into_iter().chain(self.orders.next_wake()).min()
    }

    /// Starts the writes that are due, and returns one that is over.
    pub fn advance(&mut self, now: Time, fault: DiskFault) -> Option<Logged> {
        let syncer = self.syncer.as_ref();
        while (self.operations.is_syncing() || self.orders.is_syncing())
            && let Some((file, outcome)) = syncer.and_then(Syncer::finished)
        {
            if self.operations.owns(file) {
                self.operations.handle_sync(outcome);
            } else {
                self.orders.handle_sync(outcome);
            }
        }
        if let Some((operation, synced)) = self.operations.advance(now, fault, syncer, &mut self.warnings) {
            if !synced {
                self.moves.put_back(operation.why);
            }
            let token = self.token.take().expect("each append has its token");
            return Some(if synced { Logged::Operation(token) } else { Logged::NoOperation(token) });
        }
        if let Some(earlier) = self.orders.read_late.take() {
            return Some(Logged::Earlier(earlier));
        }
        match self.orders.advance(now, fault, syncer, &mut self.warnings)? {
            (OrderRecord::Taken(id, order), false) if !order.is_guard() => {
                let detail =
                    "The log of orders can't be written, so the order was not carried out.".to_owned();
                Some(Logged::NoOrder(id, order, Refusal { reason: Reason::SwitchFailed, detail }))
            }
            (OrderRecord::Taken(id, order), _) => Some(Logged::Order(id, order)),
            (OrderRecord::Served(..), _) => None,
        }
    }

    pub fn wall_clock_us(&self) -> u64 {
        clock::wall_us(self.clock_offset_ms)
    }

    /// The newest operation of the earlier lives.
    pub fn recovered(&self) -> Option<Operation> {
        self.recovered
    }

    pub fn operations(&self, most: usize) -> Result<Vec<Operation>, String> {
        self.operations.read(most)
    }

    pub fn is_failing(&self) -> bool {
        self.operations.is_failing() || self.orders.is_failing()
    }

    pub fn take_warnings(&mut self) -> impl Iterator<Item = String> + use<> {
        std::mem::take(&mut self.warnings).into_iter()
    }
}

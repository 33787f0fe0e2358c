//! Format 1 of the logs. Release 0.3.0 wrote its operations so, 0.3.0 and 0.4.0 their orders, and 0.5.0 its guards.

use super::OrderRecord;
use super::ring::{self, Contents, Record};
use larkspur_grid::{Key, Reason};
use larkspur_keeper::Guards;
use larkspur_mesh::{Entry, Order, OrderId};
use larkspur_operator::{Operation, Why};
use serde::{Deserialize, Serialize};
use std::fs::File;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct FormerOperation {
    entry: Entry,
    at_us: u64,
}

impl Record for FormerOperation {
    const FILE: &str = Operation::FILE;
    const FORMAT: u8 = 1;
    const SLOTS: u64 = 4096;
    const SLOT_BYTES: usize = 64;
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum FormerOrder {
    Taken(OrderId, Order),
    Served(OrderId, Result<(), Reason>),
}

impl Record for FormerOrder {
    const FILE: &str = OrderRecord::FILE;
    const FORMAT: u8 = 1;
    const SLOTS: u64 = 512;
    const SLOT_BYTES: usize = 64;
}

/// The zeros that fill its slot read as empty rolls.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct FormerGuards(Guards);

impl Record for FormerGuards {
    const FILE: &str = Guards::FILE;
    const FORMAT: u8 = 1;
    const SLOTS: u64 = 64;
    const SLOT_BYTES: usize = 2048;
}

pub fn guards(file: &File, owner: Key) -> Option<Contents<Guards>> {
    Some(scan(file, owner)?.map(|FormerGuards(guards)| guards))
}

pub fn operations(file: &File, owner: Key) -> Option<Contents<Operation>> {
    let convert = |FormerOperation { entry, at_us }| Operation { entry, at_us, why: Why::Unrecorded };
    Some(scan(file, owner)?.map(convert))
}

pub fn orders(file: &File, owner: Key) -> Option<Contents<OrderRecord>> {
    Some(scan(file, owner)?.map(|record| match record {
        FormerOrder::Taken(id, order) => OrderRecord::Taken(id, order),
        FormerOrder::Served(id, result) => OrderRecord::Served(id, result),
    }))
}

/// The slots have changed in size, so no record of a later format passes its checksum here.
fn scan<R: Record>(file: &File, owner: Key) -> Option<Contents<R>> {
    ring::scan(file, owner, usize::MAX).ok().filter(|contents| !contents.records.is_empty())
}

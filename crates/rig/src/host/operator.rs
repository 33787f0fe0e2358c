//! Gives the scenario's orders to this host's controllers, as any operator's client would.

use super::site::Site;
use super::socket::{LOOPBACK, Socket, TICK};
use crate::error::{Context, Result};
use crossbeam_channel::Receiver;
use larkspur_mesh::{MAX_DATAGRAM, Order, OrderId};
use larkspur_operator::{FirstAsked, Request, Switchboard};

pub enum Call {
    Order(usize, OrderId, Order, FirstAsked),
    /// The controller was killed, and its orders are lost with it.
    HangUp(usize),
}

pub fn give_orders(site: &Site, calls: Receiver<Call>) -> Result<()> {
    crate::threads::run_ahead();
    let socket = Socket::bind(LOOPBACK).about("can't open the operator's socket")?;
    let (mut switchboard, mut buffer, mut waiting) = (Switchboard::default(), [0; MAX_DATAGRAM], false);
    switchboard.sign("scenario".parse()?);
    while !site.stop.is_raised() {
        let first = calls.recv_timeout(if waiting { 2 * TICK } else { 50 * TICK }).ok();
        for call in first.into_iter().chain(calls.try_iter()) {
            match call {
                Call::Order(switch, id, order, asked) => {
                    switchboard.call_dated(&site.post(switch)?.contact, Request::Order(id, order), asked);
                }
                Call::HangUp(switch) => switchboard.cancel(site.post(switch)?.contact.key),
            }
        }
        // The trace takes an order's outcome from the controller's own report.
        while let Some(reply) = socket.try_receive(&mut buffer) {
            switchboard.receive(reply.datagram);
        }
        let send = |address, datagram: &[u8]| drop(socket.udp.send_to(datagram, address));
        waiting = switchboard.transmit(site.clock.now(), send).is_some();
    }
    Ok(())
}

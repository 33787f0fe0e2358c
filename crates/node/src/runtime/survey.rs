//! What an operator asks of a dead controller's neighbours before it is bypassed.

use super::Node;
use larkspur_grid::{Key, MAX_MEMBERS, Side};
use larkspur_mesh::Protocol;
use larkspur_operator::{Hail, Survey};
use std::collections::VecDeque;

/// The first byte of a hail. The operator's random number follows, which is all the proof that it needs.
const HAIL: u8 = 0xAF;

/// The numbers of the latest hails that have come.
#[derive(Default)]
pub struct Hails(VecDeque<u64>);

impl Hails {
    /// Returns whether the datagram is a hail.
    pub fn hear(&mut self, datagram: &[u8]) -> bool {
        let Some(number) = datagram.strip_prefix(&[HAIL]).and_then(|rest| rest.try_into().ok()) else {
            return false;
        };
        self.0.truncate(MAX_MEMBERS);
        self.0.push_front(u64::from_le_bytes(number));
        true
    }
}

impl<P: Protocol> Node<P> {
    pub(super) fn survey(&self, neighbour: Key, hail: Option<Hail>) -> Survey {
        if let Some(Hail { to, number }) = hail {
            self.socket.send(to, &[&[HAIL][..], &number.to_le_bytes()].concat());
        }
        let kept = self.controller.protocol().kept::<{ 2 * MAX_MEMBERS }>();
        let latched =
            kept.into_iter().flatten().find(|kept| kept.owner == neighbour).map(|kept| kept.deposit.latched);
        let mut latched =
            latched.map(|latched| (latched.tags.map(|tag| Some(tag?.section)), latched.mechanism.is_held()));
        let place = self.controller.slice().neighbours.iter().position(|it| it.key == neighbour);
        if let Some(covered) = place.and_then(|place| self.controller.protocol().inner.covered_through(place))
        {
            let (tags, _) = latched.get_or_insert_default();
            *tags = [Some(covered), tags.iter().flatten().copied().find(|&other| other != covered)];
        }
        let mut peers = self.controller.slice().peers().zip(self.controller.revisions_reached());
        Survey {
            latched,
            reached: peers.find(|(peer, _)| peer.key == neighbour).map_or(0, |(_, reached)| reached),
            hails: self.hails.0.iter().copied().collect(),
            is_bypassed: self.controller.is_bypassed(),
            tagged_at: Side::BOTH.map(|side| self.intake.running().tagged_at(side)),
        }
    }
}

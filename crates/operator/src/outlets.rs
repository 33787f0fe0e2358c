//! A blocking client's sockets.
//!
//! A datagram to a host that is gone waits 3 s for address resolution, charged to its socket's send buffer. So when one
//! socket is full another is opened, and the replies are awaited on all.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

/// Each holds what some 16 hosts that are gone are sent in those 3 s.
const MAX_SOCKETS: usize = 64;

pub struct Outlets {
    local: SocketAddr,
    sockets: Vec<UdpSocket>,
}

impl Outlets {
    pub fn open(local: SocketAddr) -> io::Result<Self> {
        Ok(Self { local, sockets: vec![bind(local)?] })
    }

    /// A send that fails is a lost datagram, and is repeated like one.
    pub fn send(&mut self, to: SocketAddr, datagram: &[u8]) {
        let is_full = |socket: &UdpSocket| {
            socket.send_to(datagram, to).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
        };
        if self.sockets.iter().all(is_full)
            && self.sockets.len() < MAX_SOCKETS
            && let Ok(socket) = bind(self.local)
        {
            let _ = socket.send_to(datagram, to);
            self.sockets.push(socket);
        }
    }

    /// The length of the datagram, if one comes in time.
    pub fn receive(&self, buffer: &mut [u8], within: Duration) -> Option<usize> {
        let mut polled = Vec::from_iter(self.sockets.iter().map(|socket| PollFd::new(socket, PollFlags::IN)));
        poll(&mut polled, Timespec::try_from(within).ok().as_ref()).ok()?;
        self.sockets.iter().find_map(|socket| socket.recv(buffer).ok())
    }
}

fn bind(local: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(local)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

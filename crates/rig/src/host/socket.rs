//! A UDP socket that tells how long each datagram waited in it, and how many it had no room for.

use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt};
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

/// Any free port on this machine only.
pub const LOOPBACK: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
/// The relay works in rounds. Waking for each datagram would cost more than carrying it.
pub const TICK: Duration = Duration::from_micros(900);
const BUFFER_BYTES: usize = 16 << 20;

pub struct Socket {
    pub udp: UdpSocket,
    drops: AtomicU32,
}

pub struct Arrival<'a> {
    pub datagram: &'a [u8],
    pub from: SocketAddr,
    /// How long it waited in the socket.
    pub age: Duration,
}

impl Socket {
    pub fn bind(address: SocketAddr) -> io::Result<Socket> {
        let socket = UdpSocket::bind(address)?;
        // Only root may pass the system's limit; anyone else gets as much as it allows.
        setsockopt(&socket, sockopt::RcvBufForce, &BUFFER_BYTES)
            .or_else(|_| setsockopt(&socket, sockopt::RcvBuf, &BUFFER_BYTES))?;
        setsockopt(&socket, sockopt::SndBufForce, &BUFFER_BYTES)
            .or_else(|_| setsockopt(&socket, sockopt::SndBuf, &BUFFER_BYTES))?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        Ok(Socket { udp: socket, drops: 0.into() })
    }

    /// A datagram that has already arrived.
    pub fn try_receive<'a>(&self, buffer: &'a mut [u8]) -> Option<Arrival<'a>> {
        let (mut slices, mut control) = ([IoSliceMut::new(buffer)], [0; 64]);
        let message = recvmsg::<SockaddrStorage>(
            self.udp.as_raw_fd(),
            &mut slices,
            Some(&mut control),
            MsgFlags::MSG_DONTWAIT,
        )
        .ok()?;
        let age = match message.cmsgs().ok().and_then(|mut all| all.next()) {
            Some(ControlMessageOwned::ScmTimestampns(arrival)) => {
                (SystemTime::UNIX_EPOCH + arrival.into()).elapsed().unwrap_or_default()
            }
            _ => Duration::ZERO,
        };
        let (length, sender) = (message.bytes, message.address?);
        let from = match sender.as_sockaddr_in() {
            Some(&ipv4) => ipv4.into(),
            None => (*sender.as_sockaddr_in6()?).into(),
        };
        Some(Arrival { datagram: &buffer[..length], from, age })
    }

    /// Since the last call. A sender is told nothing of these.
    pub fn new_drops(&self) -> u64 {
        let mut counters = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
        let mut length = size_of_val(&counters) as libc::socklen_t;
        let (socket, into) = (self.udp.as_raw_fd(), counters.as_mut_ptr().cast());
        // SAFETY: the kernel writes at most `length` bytes.
        unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_MEMINFO, into, &mut length) };
        let drops = counters[libc::SK_MEMINFO_DROPS as usize];
        drops.wrapping_sub(self.drops.swap(drops, Relaxed)).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_datagram_is_either_received_or_counted_as_dropped() {
        let socket = Socket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        setsockopt(&socket.udp, sockopt::RcvBuf, &4096).unwrap();
        for _ in 0..100 {
            socket.udp.send_to(&[0; 1000], socket.udp.local_addr().unwrap()).unwrap();
        }
        let received = std::iter::from_fn(|| socket.try_receive(&mut [0; 1000]).map(drop)).count();
        assert!(received < 100);
        assert_eq!(received + socket.new_drops() as usize, 100);
    }
}

//! The sockets through which the controllers are asked.
//!
//! A datagram to a host that is gone waits 3 s for address resolution, charged to its socket's send buffer. A few
//! dozen such hosts fill the buffer and silence that socket. Eight can't, so no socket serves more.

use crate::{Contact, caller_address};
use larkspur_mesh::MAX_DATAGRAM;
use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use tokio::net::UdpSocket;
use tokio::sync::mpsc::Sender;

const CONTROLLERS_PER_SOCKET: usize = 8;

pub struct Sockets(HashMap<SocketAddr, Arc<UdpSocket>>);

impl Sockets {
    pub async fn open(controllers: &[Contact], arrivals: Sender<Vec<u8>>) -> io::Result<Self> {
        let mut sockets = HashMap::new();
        for few in controllers.chunks(CONTROLLERS_PER_SOCKET) {
            let socket = Arc::new(UdpSocket::bind(caller_address(few)).await?);
            socket.writable().await?;
            sockets.extend(few.iter().map(|contact| (contact.address, socket.clone())));
            tokio::spawn(listen(socket, arrivals.clone()));
        }
        Ok(Self(sockets))
    }

    /// A send that fails is a lost datagram, and is repeated like one.
    pub fn send(&self, to: SocketAddr, datagram: &[u8]) {
        drop(self.0[&to].try_send_to(datagram, to));
    }
}

async fn listen(socket: Arc<UdpSocket>, arrivals: Sender<Vec<u8>>) {
    let mut datagram = [0; MAX_DATAGRAM];
    loop {
        if let Ok(length) = socket.recv(&mut datagram).await
            && arrivals.send(datagram[..length].into()).await.is_err()
        {
            return;
        }
    }
}

//! Taking masters' connections.

use super::{Error, Line, TlsServer, in_time};
use std::net::SocketAddr;
use tokio::net::{TcpListener, TcpStream};

#[derive(Clone, Default)]
pub enum Protection {
    /// Plain text, which is refused on any other address.
    #[default]
    Loopback,
    /// Anyone on the network can read it and forge it.
    PlainTextAnywhere,
    Tls(TlsServer),
}

pub struct Listener {
    socket: TcpListener,
    address: SocketAddr,
    tls: Option<TlsServer>,
}

/// A connection whose handshake is still to come. Finish it in a task of its own, so that a silent caller holds up no
/// other, and bound the number of those tasks.
pub struct Incoming {
    pub address: SocketAddr,
    stream: TcpStream,
    tls: Option<TlsServer>,
}

/// What a master's rights can be decided by.
#[derive(Clone, Debug)]
pub struct Caller {
    pub address: SocketAddr,
    /// The one that it proved to be its own, in DER.
    pub certificate: Option<Vec<u8>>,
}

impl Listener {
    pub async fn bind(address: SocketAddr, protection: Protection) -> Result<Listener, Error> {
        let tls = match protection {
            Protection::Loopback if !address.ip().to_canonical().is_loopback() => {
                return Err(Error::NeedsTls(address));
            }
            Protection::Loopback | Protection::PlainTextAnywhere => None,
            Protection::Tls(tls) => Some(tls),
        };
        let failed = |cause| Error::Listen { address, cause };
        let socket = TcpListener::bind(address).await.map_err(failed)?;
        Ok(Listener { address: socket.local_addr().map_err(failed)?, socket, tls })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub async fn accept(&self) -> Result<Incoming, Error> {
        let accepted = self.socket.accept().await;
        let (stream, address) = accepted.map_err(|cause| Error::Listen { address: self.address, cause })?;
        Ok(Incoming { address, stream, tls: self.tls.clone() })
    }
}

impl Incoming {
    pub async fn finish(self) -> Result<(Line, Caller), Error> {
        let Incoming { address, stream, tls } = self;
        stream.set_nodelay(true)?;
        let Some(tls) = tls else { return Ok((Line::over(stream), Caller { address, certificate: None })) };
        let stream =
            in_time(tls.accept(stream)).await.map_err(|cause| Error::Handshake { address, cause })?;
        let certificate =
            stream.get_ref().1.peer_certificates().and_then(<[_]>::first).map(|der| der.to_vec());
        Ok((Line::over(stream), Caller { address, certificate }))
    }
}

//! Taking masters' connections, for any protocol.

use super::{Error, Stream, TlsServer, in_time};
use socket2::{SockRef, TcpKeepalive};
use std::net::SocketAddr;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::rustls::pki_types::CertificateDer;

/// An outstation may have nothing to send for days, so only this finds that a master's host has vanished.
const PROBE_EVERY: Duration = Duration::from_secs(10);
const GONE_AFTER: Duration = Duration::from_secs(40);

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
    /// The certificate that it proved to be its own, and then any that link it to its authority.
    pub(super) chain: Vec<CertificateDer<'static>>,
}

impl Caller {
    /// In DER. None without TLS.
    pub fn certificate(&self) -> Option<Vec<u8>> {
        self.chain.first().map(|der| der.to_vec())
    }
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

    pub fn tls(&self) -> Option<&TlsServer> {
        self.tls.as_ref()
    }

    pub async fn accept(&self) -> Result<Incoming, Error> {
        let accepted = self.socket.accept().await;
        let (stream, address) = accepted.map_err(|cause| Error::Listen { address: self.address, cause })?;
        Ok(Incoming { address, stream, tls: self.tls.clone() })
    }
}

impl Incoming {
    pub async fn finish(self) -> Result<(Box<dyn Stream>, Caller), Error> {
        let Incoming { address, stream, tls } = self;
        stream.set_nodelay(true)?;
        let socket = SockRef::from(&stream);
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY))?;
        socket.set_tcp_user_timeout(Some(GONE_AFTER))?;
        let Some(tls) = tls else { return Ok((Box::new(stream), Caller { address, chain: Vec::new() })) };
        let stream =
            in_time(tls.accept(stream)).await.map_err(|cause| Error::Handshake { address, cause })?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        Ok((Box::new(stream), Caller { address, chain }))
    }
}

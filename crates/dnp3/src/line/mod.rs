//! The lines that carry a [`Station`]: TCP, TLS and serial. They know nothing of the protocol.

mod listener;
mod revocations;
mod tls;

pub use listener::{Caller, Incoming, Listener, Protection};
pub use revocations::RevocationFiles;
pub use tls::{TlsClient, TlsFiles, TlsServer, read_certificate};

use crate::{Station, Time};
use serial2_tokio::{Parity, SerialPort, Settings, StopBits};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::rustls::pki_types::CertificateDer;

/// How long a connection or a handshake may take, and how long a line may refuse bytes.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A certificate or a key can't be read or used.
    #[error("{}: {cause}", path.display())]
    Credentials { path: PathBuf, cause: String },
    /// The name that the outstation's certificate should have is no DNS name or IP address.
    #[error("{0:?} can't be the name in a certificate")]
    BadName(String),
    /// Plain text would be open to the network, and that was not asked for.
    #[error("{0} is not a loopback address, so it needs TLS, or plain text must be allowed")]
    NeedsTls(SocketAddr),
    /// The address can't be bound, or a connection can't be taken from it.
    #[error("can't listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    /// The connection was refused, or took too long.
    #[error("can't connect to {address}: {cause}")]
    Connect { address: SocketAddr, cause: io::Error },
    /// The peer isn't trusted, doesn't trust us, or doesn't speak TLS 1.2 or 1.3.
    #[error("the TLS handshake with {address} failed: {cause}")]
    Handshake { address: SocketAddr, cause: io::Error },
    /// A new list of revocations has come since the handshake.
    #[error("its certificate is no longer trusted")]
    Distrusted,
    /// The device can't be opened or set up.
    #[error("can't use the serial line {}: {cause}", path.display())]
    Serial { path: PathBuf, cause: io::Error },
    /// The peer has ended the connection.
    #[error("the other end closed the connection")]
    Closed,
    /// The line has not taken what was sent, and the time for it is over.
    #[error("the other end has stopped reading")]
    Stalled,
    /// A read or a write has failed.
    #[error("the line failed: {0}")]
    Broken(#[from] io::Error),
}

/// A serial line has eight data bits and no flow control.
#[derive(Clone, Copy, Debug)]
pub struct SerialSettings {
    pub baud: u32,
    pub parity: Option<SerialParity>,
    pub two_stop_bits: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SerialParity {
    Even,
    Odd,
}

/// Carries bytes both ways.
pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

pub struct Line {
    stream: Box<dyn Stream>,
    unsent: Option<Unsent>,
    /// With the certificates that the outstation showed.
    tls: Option<(TlsClient, Vec<CertificateDer<'static>>)>,
}

struct Unsent {
    bytes: Vec<u8>,
    until: Time,
}

impl Line {
    pub fn over(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) -> Line {
        Line { stream: Box::new(stream), unsent: None, tls: None }
    }

    /// With `tls` there is no falling back to plain text.
    pub async fn connect(address: SocketAddr, tls: Option<&TlsClient>) -> Result<Line, Error> {
        let connecting = in_time(async {
            let stream = TcpStream::connect(address).await?;
            // Otherwise a poll waits 40 ms behind the confirm before it.
            stream.set_nodelay(true)?;
            // Otherwise the system would go on sending an operate after the line was dropped.
            stream.set_zero_linger()?;
            Ok(stream)
        });
        let stream = connecting.await.map_err(|cause| Error::Connect { address, cause })?;
        let Some(tls) = tls else { return Ok(Line::over(stream)) };
        let stream =
            in_time(tls.connect(stream)).await.map_err(|cause| Error::Handshake { address, cause })?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        Ok(Line { tls: Some((tls.clone(), chain)), ..Line::over(stream) })
    }

    /// It must be called inside a Tokio runtime. Whatever was waiting in the device, either way, is thrown away.
    pub fn serial(path: &Path, wanted: SerialSettings) -> Result<Line, Error> {
        let set_up = |mut settings: Settings| {
            settings.set_raw();
            settings.set_baud_rate(wanted.baud)?;
            settings.set_stop_bits(if wanted.two_stop_bits { StopBits::Two } else { StopBits::One });
            settings.set_parity(match wanted.parity {
                None => Parity::None,
                Some(SerialParity::Even) => Parity::Even,
                Some(SerialParity::Odd) => Parity::Odd,
            });
            Ok(settings)
        };
        let port = SerialPort::open(path, set_up).and_then(|port| port.discard_buffers().map(|()| port));
        port.map(Line::over).map_err(|cause| Error::Serial { path: path.into(), cause })
    }

    /// Sends what the station has to send, and waits for bytes or for the station's next deadline.
    ///
    /// Take the station's outputs after each turn. After an error, drop the line and tell the station. A turn can be
    /// cancelled, as by `select!`, and nothing is lost.
    pub async fn turn(&mut self, station: &mut impl Station, clock: impl Fn() -> Time) -> Result<(), Error> {
        if self.tls.as_mut().is_some_and(|(tls, chain)| tls.has_come_to_distrust(chain)) {
            return Err(Error::Distrusted);
        }
        self.send_the_rest(&clock).await?;
        let now = clock();
        if let Some(bytes) = station.poll_transmit(now) {
            self.unsent = Some(Unsent { bytes, until: now + PATIENCE });
            self.send_the_rest(&clock).await?;
        }
        let mut buffer = [0; 4096];
        let reading = self.stream.read(&mut buffer);
        let read = match station.poll_timeout() {
            Some(at) => timeout(at - clock(), reading).await.ok(),
            None => Some(reading.await),
        };
        match read {
            Some(Ok(0)) => return Err(Error::Closed),
            // Few peers end TLS properly. DNP3 has its own framing, so nothing can be cut short unnoticed.
            Some(Err(error)) if error.kind() == io::ErrorKind::UnexpectedEof => return Err(Error::Closed),
            Some(length) => station.handle_bytes(clock(), &buffer[..length?]),
            None => {}
        }
        station.handle_timeout(clock());
        Ok(())
    }

    async fn send_the_rest(&mut self, clock: &impl Fn() -> Time) -> Result<(), Error> {
        let Some(Unsent { bytes, until }) = &mut self.unsent else { return Ok(()) };
        if *until <= clock() {
            return Err(Error::Stalled);
        }
        let sending = async {
            while !bytes.is_empty() {
                match self.stream.write(bytes).await? {
                    0 => return Err(Error::Closed),
                    length => _ = bytes.drain(..length),
                }
            }
            Ok(self.stream.flush().await?)
        };
        timeout(*until - clock(), sending).await.map_err(|_| Error::Stalled)??;
        self.unsent = None;
        Ok(())
    }
}

async fn in_time<T>(work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(PATIENCE, work).await?
}

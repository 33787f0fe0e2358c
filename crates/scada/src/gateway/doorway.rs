//! Takes masters' connections, for either protocol.

use crate::masters::{Master, Masters};
use crate::station::{Notice, Station, Terms};
use larkspur_dnp3::line::{Incoming, Listener, Stream, TlsServer};
use larkspur_files::notice;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, watch};

const MAX_MASTERS: usize = 8;
/// They have seats of their own, so that callers which never finish a handshake take none from the masters.
const MAX_HANDSHAKES: usize = 64;
const READ_REVOCATIONS_EVERY: Duration = Duration::from_secs(1);

/// One protocol's side of a connection.
pub trait Door: Send + Sync + 'static {
    type Station: Station<Request: Send, Unit: Send> + 'static;

    /// Runs until the master leaves, breaks the protocol or falls too far behind.
    fn serve(
        &self,
        stream: Box<dyn Stream>,
        master: Master,
        terms: Terms<Self::Station>,
    ) -> impl Future<Output = ()> + Send;
}

pub struct Doorway<D: Door> {
    door: D,
    masters: Masters,
    terms: Terms<D::Station>,
    seats: Semaphore,
    /// With the newest list of revocations.
    tls: watch::Sender<Option<TlsServer>>,
}

impl<D: Door> Doorway<D> {
    pub async fn keep(
        mut listener: Listener,
        door: D,
        masters: Masters,
        terms: Terms<D::Station>,
    ) -> Infallible {
        let (seats, tls) = (Semaphore::new(MAX_MASTERS), watch::Sender::new(listener.tls().cloned()));
        let doorway = Arc::new(Self { door, masters, terms, seats, tls });
        let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKES));
        let (mut connections, mut readings) = (0, tokio::time::interval(READ_REVOCATIONS_EVERY));
        loop {
            tokio::select! {
                accepted = listener.accept() => {
                    let Ok(incoming) = accepted else { continue };
                    let Ok(turn) = handshakes.clone().try_acquire_owned() else {
                        notice!("Turned away {}: {MAX_HANDSHAKES} handshakes are under way.", incoming.address);
                        continue;
                    };
                    connections += 1;
                    tokio::spawn(doorway.clone().serve(connections, incoming, turn));
                }
                _ = readings.tick() => match listener.read_revocations() {
                    Ok(false) => {}
                    Ok(true) => {
                        notice!("A new list of revoked certificates is in force.");
                        doorway.tls.send_replace(listener.tls().cloned());
                    }
                    Err(error) => notice!("The last list of revoked certificates stays in force: {error}."),
                },
            }
        }
    }

    async fn serve(self: Arc<Self>, id: u64, incoming: Incoming, turn: impl Send) {
        let address = incoming.address.ip().to_canonical();
        let (stream, caller) = match incoming.finish().await {
            Ok(finished) => finished,
            Err(error) => return notice!("Turned away a master: {error}."),
        };
        drop(turn);
        let Ok(_seat) = self.seats.try_acquire() else {
            return notice!("Turned away {address}: {MAX_MASTERS} masters are connected already.");
        };
        let master = self.masters.recognize(id, address, caller.certificate());
        if master.name.is_none() {
            notice!(
                "The client at {address} is no named master, so it is sent every event that is kept. See --master."
            );
        }
        let mut tls = self.tls.subscribe();
        let revoked =
            async { tls.wait_for(|tls| tls.as_ref().is_some_and(|it| !it.trusts(&caller))).await.is_ok() };
        tokio::select! {
            biased;
            true = revoked => notice!("Dropped the master {master}: its certificate is no longer trusted."),
            () = self.door.serve(stream, master, self.terms.clone()) => {}
        }
        self.terms.tell(master, Notice::Ended).await;
    }
}

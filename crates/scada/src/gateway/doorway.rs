//! Takes masters' connections, for either protocol.

use crate::masters::{Master, Masters};
use crate::station::{Notice, Station, Terms};
use larkspur_dnp3::line::{Incoming, Listener, Stream, TlsServer};
use larkspur_files::notice;
use std::convert::Infallible;
use std::sync::Arc;
use tokio::sync::Semaphore;

const MAX_MASTERS: usize = 8;
/// They have seats of their own, so that callers which never finish a handshake take none from the masters.
const MAX_HANDSHAKES: usize = 64;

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
    tls: Option<TlsServer>,
}

impl<D: Door> Doorway<D> {
    pub async fn keep(listener: Listener, door: D, masters: Masters, terms: Terms<D::Station>) -> Infallible {
        let (seats, tls) = (Semaphore::new(MAX_MASTERS), listener.tls().cloned());
        let doorway = Arc::new(Self { door, masters, terms, seats, tls });
        let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKES));
        let mut connections = 0;
        loop {
            let Ok(incoming) = listener.accept().await else { continue };
            let Ok(turn) = handshakes.clone().try_acquire_owned() else {
                notice!("Turned away {}: {MAX_HANDSHAKES} handshakes are under way.", incoming.address);
                continue;
            };
            connections += 1;
            tokio::spawn(doorway.clone().serve(connections, incoming, turn));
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
        let revoked = async {
            self.tls.clone()?.until_distrusted(&caller).await;
            Some(())
        };
        tokio::select! {
            biased;
            Some(()) = revoked => notice!("Dropped the master {master}: its certificate is no longer trusted."),
            () = self.door.serve(stream, master, self.terms.clone()) => {}
        }
        self.terms.tell(master, Notice::Ended).await;
    }
}

//! TCP and TLS on loopback.

use crate::framing::addresses;
use larkspur_dnp3::line::{Error, Line, Listener, Protection, TlsClient, TlsFiles, TlsServer};
use larkspur_dnp3::outstation::{self, Point, Rights};
use larkspur_dnp3::{Flags, Master, Outstation, Time, Value, master};
use std::path::Path;
use tokio::time::Instant;

fn certify(folder: &Path, name: &str) -> Vec<u8> {
    let made = rcgen::generate_simple_self_signed([name.to_owned()]).unwrap();
    std::fs::write(folder.join(format!("{name}.pem")), made.cert.pem()).unwrap();
    std::fs::write(folder.join(format!("{name}.key")), made.signing_key.serialize_pem()).unwrap();
    made.cert.der().to_vec()
}

fn files(folder: &Path, own: &str, peer: &str) -> TlsFiles {
    let file = |name, ending| folder.join(format!("{name}.{ending}"));
    TlsFiles { trusted: file(peer, "pem"), certificate: file(own, "pem"), key: file(own, "key") }
}

/// Gives the certificate that the outstation saw, once the master has read its point.
async fn read_through(protection: Protection, tls: Option<TlsClient>) -> Result<Option<Vec<u8>>, Error> {
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), protection).await?;
    let accepting = async { listener.accept().await?.finish().await };
    let ((far, caller), mut near) =
        tokio::try_join!(accepting, Line::connect(listener.address(), tls.as_ref()))?;
    let mut far = Line::over(far);
    let point = Point::new(0, Value::Counter(42), Flags::ONLINE, None);
    let mut outstation = Outstation::new(outstation::Config::new(addresses()), [point]).unwrap();
    let mut master = Master::new(master::Config::new(addresses()), &[]);
    outstation.handle_connected(Rights::Read);
    master.handle_connected();
    let start = Instant::now();
    let clock = || Time(0) + start.elapsed();
    loop {
        // Each turn that ends cancels the other.
        tokio::select! {
            turn = near.turn(&mut master, clock) => turn?,
            turn = far.turn(&mut outstation, clock) => turn?,
        }
        while let Some(output) = master.poll_output() {
            if let master::Output::Report(report, receipt) = output {
                if report.ends_integrity {
                    assert_eq!(report.values[0].value, point.value);
                    return Ok(caller.certificate());
                }
                master.saved(clock(), receipt);
            }
        }
    }
}

#[tokio::test]
async fn plain_text_is_served_only_on_loopback() {
    assert_eq!(read_through(Protection::default(), None).await.unwrap(), None);
    let refused = Listener::bind("0.0.0.0:0".parse().unwrap(), Protection::default()).await;
    assert!(matches!(refused, Err(Error::NeedsTls(_))));
}

#[tokio::test]
async fn tls_needs_a_trusted_certificate_at_both_ends_and_the_right_name() {
    let folder = tempfile::tempdir().unwrap();
    let [masters, ..] = ["master", "station", "stranger"].map(|name| certify(folder.path(), name));
    let server = |own| Protection::Tls(TlsServer::new(&files(folder.path(), own, "master"), None).unwrap());
    let client = |own, name| Some(TlsClient::new(&files(folder.path(), own, "station"), name, None).unwrap());
    assert_eq!(read_through(server("station"), client("master", "station")).await.unwrap(), Some(masters));
    for (server, client) in [
        (server("station"), client("stranger", "station")),
        (server("stranger"), client("master", "stranger")),
        (server("station"), client("master", "another")),
    ] {
        assert!(matches!(read_through(server, client).await, Err(Error::Handshake { .. })));
    }
}

#[test]
fn a_bad_certificate_or_key_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let _ = ["master", "station"].map(|name| certify(folder.path(), name));
    let (sound, file) = (files(folder.path(), "station", "master"), |name| folder.path().join(name));
    for (files, bad) in [
        (TlsFiles { key: file("master.key"), ..sound.clone() }, "master.key"),
        (TlsFiles { trusted: file("master.key"), ..sound.clone() }, "master.key"),
        (TlsFiles { certificate: file("missing"), ..sound.clone() }, "missing"),
    ] {
        assert!(
            matches!(TlsServer::new(&files, None), Err(Error::Credentials { path, .. }) if path == file(bad))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_stops_reading_or_hangs_up_ends_the_line() {
    let mut master = Master::new(master::Config::new(addresses()), &[]);
    master.handle_connected();
    let (near, _far) = tokio::io::duplex(4);
    assert!(matches!(Line::over(near).turn(&mut master, || Time(0)).await, Err(Error::Stalled)));
    let (near, _) = tokio::io::duplex(4);
    assert!(matches!(Line::over(near).turn(&mut master, || Time(0)).await, Err(Error::Closed)));
}

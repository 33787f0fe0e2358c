//! Lists of revoked certificates, at either end of a TLS line.

use crate::framing::addresses;
use larkspur_dnp3::line::{
    Error, Line, Listener, Protection, RevocationFiles, TlsClient, TlsFiles, TlsServer,
};
use larkspur_dnp3::{Master, Time, master};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer, DnType, IsCa,
    KeyIdMethod, KeyPair, RevokedCertParams, date_time_ymd,
};
use std::time::Duration;
use tempfile::TempDir;
use tokio::time::sleep;

const MASTER: u64 = 1;
const STATION: u64 = 2;
const INTERMEDIATE: u64 = 3;
/// Time enough for the file to be read twice.
const TAKEN_UP_IN: Duration = Duration::from_millis(2500);

struct Authority {
    folder: TempDir,
    issuer: CertifiedIssuer<'static, KeyPair>,
}

impl Authority {
    fn new() -> Self {
        Self::below(None)
    }

    fn below(root: Option<&Authority>) -> Self {
        let (folder, mut params) = (tempfile::tempdir().unwrap(), CertificateParams::default());
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let key = KeyPair::generate().unwrap();
        let issuer = match root {
            None => CertifiedIssuer::self_signed(params, key).unwrap(),
            Some(root) => {
                params.serial_number = Some(INTERMEDIATE.into());
                params.distinguished_name.push(DnType::CommonName, "intermediate");
                CertifiedIssuer::signed_by(params, key, &root.issuer).unwrap()
            }
        };
        let trusted = issuer.pem() + &root.map(|root| root.issuer.pem()).unwrap_or_default();
        std::fs::write(folder.path().join("authority.pem"), trusted).unwrap();
        for serial in [MASTER, STATION] {
            let (mut params, key) =
                (CertificateParams::new(["peer".to_owned()]).unwrap(), KeyPair::generate().unwrap());
            params.serial_number = Some(serial.into());
            let certificate = params.signed_by(&key, &issuer).unwrap();
            std::fs::write(folder.path().join(format!("{serial}.pem")), certificate.pem()).unwrap();
            std::fs::write(folder.path().join(format!("{serial}.key")), key.serialize_pem()).unwrap();
        }
        Self { folder, issuer }
    }

    fn list(&self, number: u64, serials: &[u64]) -> Vec<u8> {
        let this_update = date_time_ymd(2020, 1, 1);
        let revoke = |&serial: &u64| RevokedCertParams {
            serial_number: serial.into(),
            revocation_time: this_update,
            reason_code: None,
            invalidity_date: None,
        };
        let params = CertificateRevocationListParams {
            this_update,
            next_update: date_time_ymd(2021, 1, 1),
            crl_number: number.into(),
            issuing_distribution_point: None,
            revoked_certs: serials.iter().map(revoke).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        params.signed_by(&self.issuer).unwrap().der().to_vec()
    }

    fn publish(&self, list: &[u8]) {
        std::fs::write(self.folder.path().join("draft"), list).unwrap();
        std::fs::rename(self.folder.path().join("draft"), self.folder.path().join("revoked")).unwrap();
    }

    /// Starts both ends. Only the one that faces this peer has the list.
    async fn ends(&self, checked: u64) -> Result<Ends, Error> {
        let file = |name: &str| self.folder.path().join(name);
        let files = |own| TlsFiles {
            trusted: file("authority.pem"),
            certificate: file(&format!("{own}.pem")),
            key: file(&format!("{own}.key")),
        };
        let lists = |peer| {
            (peer == checked).then(|| RevocationFiles { published: file("revoked"), kept: file("kept") })
        };
        let server = Protection::Tls(TlsServer::new(&files(STATION), lists(MASTER))?);
        let client = TlsClient::new(&files(MASTER), "peer", lists(STATION))?;
        Ok(Ends(Listener::bind("127.0.0.1:0".parse().unwrap(), server).await?, client))
    }
}

struct Ends(Listener, TlsClient);

impl Ends {
    async fn connect(&self) -> Result<(Line, Line), Error> {
        let accepting = async { self.0.accept().await?.finish().await };
        let (far, near) = tokio::join!(accepting, Line::connect(self.0.address(), Some(&self.1)));
        Ok((near?, Line::over(far?.0)))
    }

    async fn come_to(&self, is_admitted: bool) {
        let trying = async {
            while self.connect().await.is_ok() != is_admitted {
                sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), trying).await.unwrap();
    }
}

#[tokio::test]
async fn only_a_newer_list_readmits_a_peer_even_after_a_restart() {
    let play = async |peer| {
        let authority = Authority::new();
        authority.publish(&authority.list(1, &[]));
        let ends = authority.ends(peer).await.unwrap();
        assert!(ends.connect().await.is_ok());
        authority.publish(&authority.list(2, &[peer]));
        ends.come_to(false).await;
        authority.publish(&authority.list(1, &[]));
        sleep(TAKEN_UP_IN).await;
        assert!(ends.connect().await.is_err());
        drop(ends);
        let ends = authority.ends(peer).await.unwrap();
        assert!(ends.connect().await.is_err());
        authority.publish(&authority.list(3, &[]));
        ends.come_to(true).await;
    };
    tokio::join!(play(MASTER), play(STATION));
}

#[tokio::test]
async fn a_list_that_the_authority_did_not_sign_locks_nobody_out() {
    let play = async |peer, is_damaged| {
        let authority = Authority::new();
        let mut bad = if is_damaged { authority.list(2, &[]) } else { Authority::new().list(2, &[peer]) };
        *bad.last_mut().unwrap() ^= u8::from(is_damaged);
        authority.publish(&bad);
        assert!(
            matches!(authority.ends(peer).await, Err(Error::Credentials { path, .. }) if path.ends_with("revoked"))
        );
        authority.publish(&authority.list(1, &[]));
        let ends = authority.ends(peer).await.unwrap();
        authority.publish(&bad);
        sleep(TAKEN_UP_IN).await;
        assert!(ends.connect().await.is_ok());
        assert!(authority.ends(peer).await.unwrap().connect().await.is_ok());
    };
    tokio::join!(play(MASTER, true), play(MASTER, false), play(STATION, true), play(STATION, false));
}

#[tokio::test]
async fn a_revoked_authority_admits_nobody_though_it_is_trusted_and_its_own_list_is_old() {
    let play = async |peer, own_number| {
        let root = Authority::new();
        let authority = Authority::below(Some(&root));
        authority.publish(&[root.list(1, &[]), authority.list(2, &[99])].concat());
        let ends = authority.ends(peer).await.unwrap();
        assert!(ends.connect().await.is_ok());
        authority.publish(&[root.list(2, &[INTERMEDIATE]), authority.list(own_number, &[])].concat());
        ends.come_to(false).await;
    };
    tokio::join!(play(MASTER, 3), play(MASTER, 1), play(STATION, 3), play(STATION, 1));
}

#[tokio::test]
async fn a_line_to_an_outstation_ends_when_its_certificate_is_revoked() {
    let authority = Authority::new();
    authority.publish(&authority.list(1, &[]));
    let ends = authority.ends(STATION).await.unwrap();
    let (mut near, _far) = ends.connect().await.unwrap();
    authority.publish(&authority.list(2, &[STATION]));
    ends.come_to(false).await;
    let mut master = Master::new(master::Config::new(addresses()), &[]);
    master.handle_connected();
    assert!(matches!(near.turn(&mut master, || Time(0)).await, Err(Error::Distrusted)));
}

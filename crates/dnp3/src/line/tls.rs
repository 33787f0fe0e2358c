//! TLS 1.2 or 1.3, with a certificate at both ends.

use super::revocations::{self, Lists, RevocationFiles};
use super::{Caller, Error};
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::rustls::client::WebPkiServerVerifier;
use tokio_rustls::rustls::client::danger::ServerCertVerifier;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{Accept, Connect, TlsAcceptor, TlsConnector};

const HAS_VERSIONS: &str = "the provider has ciphers for TLS 1.2 and 1.3";

/// All in PEM.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The authorities that sign peers' certificates. A peer's self-signed certificate serves too, unless it is marked
    /// as an authority's. The system's own authorities are never trusted.
    pub trusted: PathBuf,
    /// Our own, followed by any that link it to its authority.
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Clone)]
pub struct TlsClient {
    in_force: watch::Receiver<(TlsConnector, Arc<WebPkiServerVerifier>)>,
    name: ServerName<'static>,
}

#[derive(Clone)]
pub struct TlsServer {
    in_force: watch::Receiver<(TlsAcceptor, Arc<dyn ClientCertVerifier>)>,
}

/// All that the files hold. It is read once, so that a new list of revocations changes nothing else.
struct Credentials {
    files: TlsFiles,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
    /// The file to name if no verifier can be made.
    basis: PathBuf,
}

impl TlsClient {
    /// The outstation's certificate must have `name` among its subject alternative names.
    pub fn new(
        files: &TlsFiles,
        name: &str,
        revocations: Option<RevocationFiles>,
    ) -> Result<TlsClient, Error> {
        let name = ServerName::try_from(name.to_owned()).map_err(|_| Error::BadName(name.into()))?;
        let in_force = files.in_force(revocations, |own, roots, lists| {
            let provider = Arc::new(aws_lc_rs::default_provider());
            let verifier = WebPkiServerVerifier::builder_with_provider(roots, provider.clone());
            let verifier = verifier.with_crls(lists).build().map_err(in_file(&own.basis))?;
            let config = ClientConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()
                .expect(HAS_VERSIONS)
                .with_webpki_verifier(verifier.clone())
                .with_client_auth_cert(own.chain.clone(), own.key.clone_key())
                .map_err(in_file(&own.files.key))?;
            Ok((Arc::new(config).into(), verifier))
        })?;
        Ok(TlsClient { in_force, name })
    }

    pub(super) fn connect(&self, stream: TcpStream) -> Connect<TcpStream> {
        self.in_force.borrow().0.connect(self.name.clone(), stream)
    }

    /// Whether a list that is new to this copy has come, and a handshake now would refuse this chain.
    pub(super) fn has_come_to_distrust(&mut self, chain: &[CertificateDer]) -> bool {
        let in_force = self.in_force.borrow_and_update();
        let verify = |(own, links)| {
            in_force.1.verify_server_cert(own, links, &self.name, &[], UnixTime::now()).is_ok()
        };
        in_force.has_changed() && !chain.split_first().is_some_and(verify)
    }
}

impl TlsServer {
    pub fn new(files: &TlsFiles, revocations: Option<RevocationFiles>) -> Result<TlsServer, Error> {
        let in_force = files.in_force(revocations, |own, roots, lists| {
            let provider = Arc::new(aws_lc_rs::default_provider());
            let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
            let verifier = verifier.with_crls(lists).build().map_err(in_file(&own.basis))?;
            let config = ServerConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()
                .expect(HAS_VERSIONS)
                .with_client_cert_verifier(verifier.clone())
                .with_single_cert(own.chain.clone(), own.key.clone_key())
                .map_err(in_file(&own.files.key))?;
            Ok((Arc::new(config).into(), verifier))
        })?;
        Ok(TlsServer { in_force })
    }

    /// Ends once a handshake would no longer take this caller's certificate. That is judged at each new list.
    pub async fn until_distrusted(mut self, caller: &Caller) {
        let is_refused = |(_, verifier): &(_, Arc<dyn ClientCertVerifier>)| {
            let verify = |(own, links)| verifier.verify_client_cert(own, links, UnixTime::now()).is_ok();
            !caller.chain.split_first().is_some_and(verify)
        };
        let has_no_lists = self.in_force.wait_for(is_refused).await.is_err();
        if has_no_lists {
            std::future::pending().await
        }
    }

    pub(super) fn accept(&self, stream: TcpStream) -> Accept<TcpStream> {
        self.in_force.borrow().0.accept(stream)
    }
}

impl TlsFiles {
    /// Each list gets a new configuration, with no sessions to resume.
    fn in_force<T: Send + Sync + 'static>(
        &self,
        revocations: Option<RevocationFiles>,
        build: fn(&Credentials, Arc<RootCertStore>, Lists) -> Result<T, Error>,
    ) -> Result<watch::Receiver<T>, Error> {
        let trusted = certificates(&self.trusted)?;
        let all_roots = self.roots(&trusted)?;
        let own = Credentials {
            files: self.clone(),
            chain: certificates(&self.certificate)?,
            key: self.private_key()?,
            basis: revocations.as_ref().map_or(&self.trusted, |files| &files.published).clone(),
        };
        match revocations {
            Some(files) => revocations::follow(files, trusted, move |left, lists| {
                build(&own, own.files.roots(left)?, lists)
            }),
            None => Ok(watch::channel(build(&own, all_roots, Lists::new())?).1),
        }
    }

    fn roots(&self, trusted: &[CertificateDer]) -> Result<Arc<RootCertStore>, Error> {
        let mut roots = RootCertStore::empty();
        for certificate in trusted {
            roots.add(certificate.clone()).map_err(in_file(&self.trusted))?;
        }
        Ok(roots.into())
    }

    fn private_key(&self) -> Result<PrivateKeyDer<'static>, Error> {
        PrivateKeyDer::from_pem_file(&self.key).map_err(in_file(&self.key))
    }
}

/// The first one in a PEM file, as [`Caller`](super::Caller) has it.
pub fn read_certificate(path: &Path) -> Result<Vec<u8>, Error> {
    Ok(certificates(path)?[0].to_vec())
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let found: Vec<_> =
        CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(in_file(path))?;
    if found.is_empty() { Err(in_file(path)("there is no certificate in it")) } else { Ok(found) }
}

fn in_file<E: Display>(path: &Path) -> impl FnOnce(E) -> Error {
    move |cause| Error::Credentials { path: path.into(), cause: cause.to_string() }
}

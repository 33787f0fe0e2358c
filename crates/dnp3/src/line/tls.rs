//! TLS 1.2 or 1.3, with a certificate at both ends.

use super::{Caller, Error};
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::net::TcpStream;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{
    CertificateDer, CertificateRevocationListDer, PrivateKeyDer, ServerName, UnixTime,
};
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
    connector: TlsConnector,
    name: ServerName<'static>,
}

#[derive(Clone)]
pub struct TlsServer {
    acceptor: TlsAcceptor,
    verifier: Arc<dyn ClientCertVerifier>,
    files: TlsFiles,
    /// The file of revocations, and what it had when it was last read.
    revocations: Option<Arc<(PathBuf, Option<Vec<u8>>)>>,
}

impl TlsClient {
    /// The outstation's certificate must have `name` among its subject alternative names.
    pub fn new(files: &TlsFiles, name: &str) -> Result<TlsClient, Error> {
        let name = ServerName::try_from(name.to_owned()).map_err(|_| Error::BadName(name.into()))?;
        let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .expect(HAS_VERSIONS)
            .with_root_certificates(files.roots()?)
            .with_client_auth_cert(certificates(&files.certificate)?, files.private_key()?)
            .map_err(in_file(&files.key))?;
        Ok(TlsClient { connector: Arc::new(config).into(), name })
    }

    pub(super) fn connect(&self, stream: TcpStream) -> Connect<TcpStream> {
        self.connector.connect(self.name.clone(), stream)
    }
}

impl TlsServer {
    /// `revocations` has the authorities' lists of revoked certificates, in PEM or, if there is one, in DER. A peer
    /// whose authority has no list there is not trusted.
    pub fn new(files: &TlsFiles, revocations: Option<&Path>) -> Result<TlsServer, Error> {
        let revocations = revocations.map(|path| (path.to_owned(), std::fs::read(path).ok()));
        TlsServer::with(files, revocations)
    }

    fn with(files: &TlsFiles, revocations: Option<(PathBuf, Option<Vec<u8>>)>) -> Result<TlsServer, Error> {
        let provider = Arc::new(aws_lc_rs::default_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(files.roots()?.into(), provider.clone());
        let verifier = match &revocations {
            Some((path, None)) => return Err(in_file(path)("it can't be read")),
            Some((path, Some(bytes))) => {
                let lists = revocation_lists(bytes).map_err(in_file(path))?;
                verifier.with_crls(lists).build().map_err(in_file(path))?
            }
            None => verifier.build().map_err(in_file(&files.trusted))?,
        };
        let config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect(HAS_VERSIONS)
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(certificates(&files.certificate)?, files.private_key()?)
            .map_err(in_file(&files.key))?;
        Ok(TlsServer {
            acceptor: Arc::new(config).into(),
            verifier,
            files: files.clone(),
            revocations: revocations.map(Arc::new),
        })
    }

    /// Whether the file of revocations has changed, and is now in force. If it can't be used, the last one stays in
    /// force, and the error is given once.
    pub fn read_revocations(&mut self) -> Result<bool, Error> {
        let Some((path, last)) = self.revocations.as_deref() else { return Ok(false) };
        let read = (path.clone(), std::fs::read(path).ok());
        if read.1 == *last {
            return Ok(false);
        }
        self.revocations = Some(Arc::new(read.clone()));
        *self = TlsServer::with(&self.files, Some(read))?;
        Ok(true)
    }

    /// Whether a handshake now would take this caller's certificate.
    pub fn trusts(&self, caller: &Caller) -> bool {
        let verify = |(own, links)| self.verifier.verify_client_cert(own, links, UnixTime::now()).is_ok();
        caller.chain.split_first().is_some_and(verify)
    }

    pub(super) fn accept(&self, stream: TcpStream) -> Accept<TcpStream> {
        self.acceptor.accept(stream)
    }
}

/// There is at least one, since a verifier with none checks nothing.
fn revocation_lists(bytes: &[u8]) -> Result<Vec<CertificateRevocationListDer<'static>>, pem::Error> {
    let lists = CertificateRevocationListDer::pem_slice_iter(bytes).collect::<Result<Vec<_>, _>>()?;
    Ok(if lists.is_empty() { vec![bytes.to_vec().into()] } else { lists })
}

impl TlsFiles {
    fn roots(&self) -> Result<RootCertStore, Error> {
        let mut roots = RootCertStore::empty();
        for certificate in certificates(&self.trusted)? {
            roots.add(certificate).map_err(in_file(&self.trusted))?;
        }
        Ok(roots)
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

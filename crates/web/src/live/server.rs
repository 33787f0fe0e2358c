//! The thread that serves the page, over HTTP or HTTPS.

use super::guard::{Access, Guard};
use super::{Current, routes};
use crate::Error;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;
use tls_listener::TlsListener;
use tokio::sync::oneshot;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

pub struct Tls(TlsAcceptor);

impl Tls {
    pub fn read(certificate: &Path, key: &Path) -> Result<Tls, Error> {
        let chain = CertificateDer::pem_file_iter(certificate).and_then(Iterator::collect);
        let chain: Vec<_> = chain.map_err(|cause| Error::unusable(certificate, cause))?;
        let key = PrivateKeyDer::from_pem_file(key).map_err(|cause| Error::unusable(key, cause))?;
        let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key));
        Ok(Tls(Arc::new(config.map_err(|cause| Error::unusable(certificate, cause))?).into()))
    }
}

/// Serves until it is dropped.
pub struct Server {
    pub url: String,
    thread: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Server {
    pub fn start(
        address: SocketAddr,
        tls: Option<Tls>,
        current: Current,
        guard: Guard,
    ) -> Result<Server, Error> {
        Server::serve(address, tls, current, guard).map_err(|cause| Error::Serve { address, cause })
    }

    fn serve(address: SocketAddr, tls: Option<Tls>, current: Current, guard: Guard) -> io::Result<Server> {
        let listener = TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        let mut shown = listener.local_addr()?;
        if shown.ip().is_unspecified() {
            shown.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        let scheme = if tls.is_some() { "https" } else { "http" };
        let url = match &guard.access {
            Access::Token(token) => format!("{scheme}://{shown}/#{token}"),
            Access::Logins(_) => format!("{scheme}://{shown}/"),
        };
        let router = routes::router(current, guard);

        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        match tls {
            Some(Tls(tls)) => {
                runtime.spawn(axum::serve(TlsListener::new(tls, listener), router).into_future())
            }
            None => runtime.spawn(axum::serve(listener, router).into_future()),
        };
        let (stop, stopped) = oneshot::channel();
        let thread = std::thread::Builder::new().name("live page".into()).spawn(move || {
            let _ = runtime.block_on(stopped);
            runtime.shutdown_background();
        })?;
        Ok(Server { url, thread: Some((stop, thread)) })
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.thread.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

//! An HTTPS backend of the service `web`, with hyper and rustls.
//!
//! With `pumice up` running:
//! `cargo run --example https_backend -- DIRECTORY/backend.toml certificate.pem key.pem`

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;

use hyper::Response;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use pumice::{DEFAULT_WEIGHT, Endpoint, EndpointConfig, Stream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

type Error = Box<dyn std::error::Error + Send + Sync>;

#[tokio::main]
async fn main() -> Result<(), Error> {
    let arguments: Vec<_> = std::env::args_os().skip(1).collect();
    let [config_path, certificate_path, key_path] = &arguments[..] else {
        return Err("usage: https_backend ENDPOINT_FILE CERTIFICATE_FILE KEY_FILE".into());
    };
    let config = EndpointConfig::load(config_path.as_ref())?;
    run_backend(config, certificate_path.as_ref(), key_path.as_ref()).await
}

/// Serves until the endpoint stops.
pub async fn run_backend(
    config: EndpointConfig,
    certificate_path: &Path,
    key_path: &Path,
) -> Result<(), Error> {
    let chain = CertificateDer::pem_file_iter(certificate_path)?.collect::<Result<_, _>>()?;
    #[allow(
        deprecated,
        reason = "ring builds quickly; use aws-lc-rs for post-quantum key exchange"
    )]
    let provider = ring::default_provider();
    let tls_config = ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_file(key_path)?)?;
    let acceptor = TlsAcceptor::from(Arc::new(tls_config));
    let endpoint = Endpoint::start(config).await?;
    let mut listener = endpoint.listen_service("web", DEFAULT_WEIGHT)?;
    loop {
        let (stream, acceptor) = (listener.accept().await?, acceptor.clone());
        tokio::spawn(async move {
            let client = stream.client_address();
            if let Err(error) = serve_connection(stream, acceptor).await {
                eprintln!("{client}: {error}");
            }
        });
    }
}

async fn serve_connection(stream: Stream, acceptor: TlsAcceptor) -> Result<(), Error> {
    let client = stream.client_address();
    let service =
        service_fn(
            |_| async move { Ok::<_, Infallible>(Response::new(format!("hello, {client}\n"))) },
        );
    let transport = TokioIo::new(acceptor.accept(stream).await?);
    Ok(http1::Builder::new()
        .serve_connection(transport, service)
        .await?)
}

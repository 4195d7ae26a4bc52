//! The TLS client of an HTTPS health check.

use std::hash::{Hash, Hasher};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{
    ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme, crypto,
};

/// The name that a check sends and the certificates that it trusts.
#[derive(Clone, Debug)]
pub struct TlsClient {
    server_name: ServerName<'static>,
    ca_file: Option<PathBuf>,
    config: Arc<ClientConfig>,
}

/// Clients are equal if the arguments of [`TlsClient::new`] were.
impl PartialEq for TlsClient {
    fn eq(&self, other: &Self) -> bool {
        (&self.server_name, &self.ca_file) == (&other.server_name, &other.ca_file)
    }
}

impl Eq for TlsClient {}

impl Hash for TlsClient {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.server_name, &self.ca_file).hash(state);
    }
}

impl TlsClient {
    /// The arguments of [`Self::new`], as text.
    pub(super) fn format_arguments(&self) -> String {
        let ca_file = self.ca_file.as_deref().unwrap_or(Path::new(""));
        format!("{} {}", self.server_name.to_str(), ca_file.display())
    }

    /// The server's certificate must be for `server_name`, and from an authority in the PEM file `ca_file`. Without
    /// that file any certificate passes, since a check sends no secret.
    pub fn new(server_name: &str, ca_file: Option<&Path>) -> Result<Self, String> {
        #[allow(
            deprecated,
            reason = "ring builds quickly, and a check sends no secret"
        )]
        let provider = crypto::ring::default_provider();
        let mut schemes = provider
            .signature_verification_algorithms
            .supported_schemes();
        // No signature is verified with this list, so it may have schemes that the provider lacks.
        schemes.push(SignatureScheme::ECDSA_NISTP521_SHA512);
        let builder = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .map_err(|error| error.to_string())?;
        let builder = match ca_file {
            Some(path) => builder.with_root_certificates(
                load_roots(path).map_err(|error| format!("{}: {error}", path.display()))?,
            ),
            None => (builder.dangerous())
                .with_custom_certificate_verifier(Arc::new(NoVerifier(schemes))),
        };
        let mut config = builder.with_no_client_auth();
        // A resumed session would hide an expired certificate.
        config.resumption = tokio_rustls::rustls::client::Resumption::disabled();
        Ok(Self {
            server_name: (server_name.to_owned().try_into()).map_err(|_| {
                format!(
                    "expected a host name or an IP address without a port, found {server_name:?}"
                )
            })?,
            ca_file: ca_file.map(Path::to_owned),
            config: Arc::new(config),
        })
    }

    pub(super) async fn connect_tls(&self, socket: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        (TlsConnector::from(self.config.clone()).connect(self.server_name.clone(), socket)).await
    }

    /// The value of the `Host` header.
    pub(super) fn format_host(&self) -> String {
        match self.server_name.to_str() {
            ipv6 if ipv6.contains(':') => format!("[{ipv6}]"),
            name => name.into(),
        }
    }
}

fn load_roots(path: &Path) -> Result<RootCertStore, Box<dyn std::error::Error>> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(path)? {
        roots.add(certificate?)?;
    }
    match roots.is_empty() {
        true => Err("expected at least one certificate in PEM format".into()),
        false => Ok(roots),
    }
}

#[derive(Debug)]
struct NoVerifier(Vec<SignatureScheme>);

impl ServerCertVerifier for NoVerifier {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.clone()
    }
}

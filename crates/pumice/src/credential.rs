//! Obtains an inside endpoint's credential from its file, and follows a replacement of that file.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use pumice_config::{CredentialFile, CredentialKind};
use pumice_wire::codec::encode;
use pumice_wire::{
    Credential, DEFAULT_PATH_MTU, Datagram, DatagramHeader, EnrollmentSecret, Frame,
    GroupCredential, Heartbeat, Incarnation, MAX_HEARTBEAT_ACK_LENGTH, Outbox, Route, Signer,
};
use rand::seq::SliceRandom;

use crate::{EndpointConfig, HostAddress, StartError};

/// How long a host asks gateways for its credential. A service manager then restarts it.
pub const CREDENTIAL_TIMEOUT: Duration = Duration::from_secs(30);
/// The wait for one gateway's answer. It doubles after each round over the gateways.
const INITIAL_ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const FILE_POLL_INTERVAL: Duration = Duration::from_secs(2);

impl EndpointConfig {
    /// Reads [`Self::credential`]. With a group credential it blocks until a gateway has given this
    /// host its own, for about `timeout` at most.
    pub fn load_credential(&self, timeout: Duration) -> Result<Option<Credential>, StartError> {
        let load_file = |path: &Path| match CredentialFile::load(path)?.credential {
            CredentialKind::Endpoint(credential) => Ok(credential),
            CredentialKind::Group(group) => self.enroll_host(&group, timeout),
        };
        self.credential.as_deref().map(load_file).transpose()
    }

    /// Returns a copy that also asks `known_gateways` for a credential, since the configured
    /// gateways may all have been replaced.
    #[must_use]
    pub fn with_gateways(&self, known_gateways: &[SocketAddr]) -> Self {
        let mut config = self.clone();
        (config.gateways).extend(known_gateways.iter().copied().map(Into::into));
        config
    }

    fn enroll_host(
        &self,
        group: &GroupCredential,
        timeout: Duration,
    ) -> Result<Credential, StartError> {
        let (secret, claims) = (EnrollmentSecret(rand::random()), encode(&group.claims));
        let request = encode_request(&group.create_request(&secret, &claims), None);
        let result = self.query_gateways(&request, timeout, |datagram| {
            datagram.iter_frames().find_map(|frame| match frame {
                Ok(Frame::Enrolled { answer }) => group.open_enrollment(&secret, answer),
                _ => None,
            })
        });
        result?.map_err(StartError::Enrollment)
    }

    /// Sends a heartbeat without a nonce, which changes nothing but is answered if its key is valid.
    fn verify_credential(&self, credential: &Credential) -> Result<(), StartError> {
        let signer = Signer {
            endpoint_id: credential.claims.endpoint_id,
            incarnation: Incarnation(rand::random()),
            key: credential.endpoint_key,
        };
        let mut body = encode(&Heartbeat::new(credential.claims.clone(), 0, 1));
        body.resize(body.len().max(MAX_HEARTBEAT_ACK_LENGTH), 0);
        let request = encode_request(&Frame::Heartbeat { body: &body }, Some(&signer));
        self.query_gateways(&request, CREDENTIAL_TIMEOUT, |datagram| {
            credential.gateway_key.verify(datagram).then_some(())
        })
    }

    /// Sends `request` to one configured gateway after another, until `parse_answer` takes an answer.
    fn query_gateways<T>(
        &self,
        request: &[u8],
        total_timeout: Duration,
        parse_answer: impl Fn(&Datagram<'_>) -> Option<T>,
    ) -> Result<T, StartError> {
        let (deadline, mut timeout) = (Instant::now() + total_timeout, INITIAL_ANSWER_TIMEOUT);
        let mut addresses =
            BTreeSet::from_iter(self.gateways.iter().filter_map(HostAddress::parse_literal));
        let found = spawn_lookups(&self.gateways);
        while Instant::now() < deadline {
            if addresses.is_empty() {
                addresses.extend(found.recv_timeout(timeout).into_iter().flatten());
            }
            addresses.extend(found.try_iter().flatten());
            let mut gateways = Vec::from_iter(addresses.iter().copied());
            gateways.shuffle(&mut rand::rng());
            let answer = (gateways.into_iter())
                .take_while(|_| Instant::now() < deadline)
                .flat_map(|gateway| self.exchange_datagram(gateway, request, timeout))
                .find_map(|bytes| parse_answer(&Datagram::parse(&bytes).ok()?));
            if let Some(answer) = answer {
                return Ok(answer);
            }
            std::thread::sleep(timeout);
            timeout = (timeout * 2).min(MAX_ANSWER_TIMEOUT);
        }
        Err(StartError::CredentialNotAccepted(total_timeout))
    }

    fn exchange_datagram(
        &self,
        gateway: SocketAddr,
        request: &[u8],
        timeout: Duration,
    ) -> io::Result<Vec<u8>> {
        let bound_ip = (self.bind.map(|address| address.ip())).filter(|ip| !ip.is_unspecified());
        let source_ip = bound_ip.unwrap_or(match gateway {
            SocketAddr::V4(_) => IpAddr::from(Ipv4Addr::UNSPECIFIED),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        });
        let socket = UdpSocket::bind((source_ip, 0))?;
        socket.connect(gateway)?;
        socket.set_read_timeout(Some(timeout))?;
        socket.send(request)?;
        let mut answer = vec![0; DEFAULT_PATH_MTU.into()];
        let length = socket.recv(&mut answer)?;
        answer.truncate(length);
        Ok(answer)
    }
}

/// Repeats the lookup of each name among `hosts` until the receiver is dropped. Each has its own thread,
/// so that a silent name server delays no other address.
fn spawn_lookups(hosts: &[HostAddress]) -> mpsc::Receiver<Vec<SocketAddr>> {
    let (sender, receiver) = mpsc::channel();
    for host in hosts.iter().filter(|host| host.parse_literal().is_none()) {
        let (name, sender) = (host.to_string(), sender.clone());
        let look_up = move || Vec::from_iter(name.to_socket_addrs().into_iter().flatten());
        std::thread::spawn(move || {
            while sender.send(look_up()).is_ok() {
                std::thread::sleep(MAX_ANSWER_TIMEOUT);
            }
        });
    }
    receiver
}

fn encode_request(frame: &Frame<'_>, signer: Option<&Signer>) -> Vec<u8> {
    let route = Route {
        address: (Ipv4Addr::UNSPECIFIED, 0).into(),
        header: DatagramHeader::default(),
        is_bundled: false,
        signer,
    };
    let mut outbox = Outbox::new(DEFAULT_PATH_MTU.into());
    outbox.push_frame(&route, frame);
    outbox
        .finish()
        .flat_map(|datagram| datagram.bytes)
        .copied()
        .collect()
}

/// Notices that an endpoint's credential file has new keys, as in a rotation of the cluster secret.
pub struct CredentialWatcher {
    config: EndpointConfig,
    credential: Option<Credential>,
    /// The contents of the file that were handled last.
    known_file: Option<CredentialKind>,
    /// The error of the latest read, so that each is logged once.
    file_error: Option<pumice_config::ConfigError>,
    list_gateways: Box<dyn Fn() -> Vec<SocketAddr> + Send + Sync>,
}

impl CredentialWatcher {
    /// Loads the credential of `config`, if it has one. A group's host also asks `known_gateways`.
    pub(crate) async fn start(
        config: &EndpointConfig,
        known_gateways: &[SocketAddr],
    ) -> Result<Self, StartError> {
        let known_file = read_file(config)?;
        let load = |config: &EndpointConfig| config.load_credential(CREDENTIAL_TIMEOUT);
        let credential = match known_file {
            Some(CredentialKind::Group(_)) => {
                call_blocking(config.with_gateways(known_gateways), load).await
            }
            _ => load(config),
        };
        Ok(Self {
            config: config.clone(),
            credential: credential?,
            known_file,
            file_error: None,
            list_gateways: Box::new(Vec::new),
        })
    }

    /// Sets the source of the endpoint's current gateways, which are asked beside the configured ones.
    pub fn set_gateway_source(
        &mut self,
        list_gateways: impl Fn() -> Vec<SocketAddr> + Send + Sync + 'static,
    ) {
        self.list_gateways = Box::new(list_gateways);
    }

    pub(crate) fn get_credential(&self) -> Option<Credential> {
        self.credential.clone()
    }

    /// Returns a future that completes once this host of a group needs a restart, because no gateway
    /// accepts it and one gives it other claims, as for a new address. `list_gateways_if_cut_off` returns
    /// the endpoint's gateways while none of them accepts it.
    pub fn wait_for_other_claims<F: Fn() -> Option<Vec<SocketAddr>>>(
        &self,
        list_gateways_if_cut_off: F,
    ) -> impl Future<Output = ()> + use<F> {
        let config = self.config.clone();
        let claims = match (&self.known_file, &self.credential) {
            (Some(CredentialKind::Group(group)), Some(own)) => {
                Some((group.claims.clone(), own.claims.clone()))
            }
            _ => None,
        };
        async move {
            let Some((group_claims, own_claims)) = claims else {
                return std::future::pending().await;
            };
            let mut contact_time = Instant::now();
            loop {
                tokio::time::sleep(FILE_POLL_INTERVAL).await;
                let Some(gateways) = list_gateways_if_cut_off() else {
                    contact_time = Instant::now();
                    continue;
                };
                // The former address may return.
                if contact_time.elapsed() < CREDENTIAL_TIMEOUT.min(config.user_timeout.0) {
                    continue;
                }
                let group_claims = group_claims.clone();
                let enroll = move |config: &EndpointConfig| match read_file(config) {
                    Ok(Some(CredentialKind::Group(group))) if group.claims == group_claims => {
                        config.enroll_host(&group, CREDENTIAL_TIMEOUT).ok()
                    }
                    _ => None,
                };
                let credential = call_blocking(config.with_gateways(&gateways), enroll).await;
                if credential.is_some_and(|new| new.claims != own_claims)
                    && list_gateways_if_cut_off().is_some()
                {
                    return tracing::error!(
                        "this host's address has changed, and with it its identity in the credential's group"
                    );
                }
            }
        }
    }

    /// Waits until the file has new keys for the same claims, and a gateway has accepted them.
    /// So a wrong file never costs a running endpoint its flows.
    pub async fn wait_for_change(&mut self) -> Credential {
        let Some(claims) = self.credential.as_ref().map(|own| own.claims.clone()) else {
            return std::future::pending().await;
        };
        loop {
            tokio::time::sleep(FILE_POLL_INTERVAL).await;
            // A hung file system must not block the endpoint's thread.
            let config = self.config.clone();
            let file = tokio::task::spawn_blocking(move || read_file(&config)).await;
            let file = file.unwrap_or(Ok(None));
            let error = file.as_ref().err().cloned();
            if let Some(error) = error.as_ref().filter(|_| error != self.file_error) {
                tracing::warn!(%error, "cannot read the credential file; the former keys stay in use");
            }
            self.file_error = error;
            let Some(file) =
                (file.ok().flatten()).filter(|new| Some(new) != self.known_file.as_ref())
            else {
                continue;
            };
            let new_file = file.clone();
            let config = self.config.with_gateways(&(self.list_gateways)());
            let result = call_blocking(config, move |config| match new_file {
                CredentialKind::Endpoint(own) => config.verify_credential(&own).map(|()| own),
                CredentialKind::Group(group) => config.enroll_host(&group, CREDENTIAL_TIMEOUT),
            });
            match result.await {
                Ok(credential) if credential.claims == claims => {
                    tracing::info!("the credential file has new keys, which are now in use");
                    self.known_file = Some(file);
                    return credential;
                }
                Ok(_) => {
                    tracing::warn!(
                        "the credential file has other claims, which apply only after a restart"
                    );
                    self.known_file = Some(file);
                }
                Err(error) => {
                    tracing::warn!(%error, "the changed credential file is not in use yet")
                }
            }
        }
    }
}

fn read_file(
    config: &EndpointConfig,
) -> Result<Option<CredentialKind>, pumice_config::ConfigError> {
    let file = config.credential.as_deref().map(CredentialFile::load);
    Ok(file.transpose()?.map(|file| file.credential))
}

/// Runs `function` on a thread of its own. A runtime's shutdown would wait for `spawn_blocking`.
async fn call_blocking<T: Send + 'static>(
    config: EndpointConfig,
    function: impl FnOnce(&EndpointConfig) -> T + Send + 'static,
) -> T {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || drop(sender.send(function(&config))));
    receiver
        .await
        .expect("the credential's thread has panicked")
}

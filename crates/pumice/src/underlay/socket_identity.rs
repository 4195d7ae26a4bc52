//! Identifies a socket independently of any address translation.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use pumice_io::tun::get_namespace_cookie;
use pumice_wire::codec::encode;
use siphasher::sip::SipHasher24;

/// Computes [`AgentConfig::socket_identity`](pumice_agent::AgentConfig::socket_identity) for the socket
/// that is bound to `address` in this thread's network namespace.
///
/// A TUN agent passes its `state_path`, since its connections outlive its socket. The result is random,
/// and so equals no other, if the kernel does not identify the boot or the namespace.
pub fn compute_socket_identity(address: SocketAddr, state_path: Option<&Path>) -> u64 {
    let compute_hash = || {
        let mut input = fs::read("/proc/sys/kernel/random/boot_id")?;
        input.extend(encode(&(get_namespace_cookie()?, address)));
        if let Some(path) = state_path {
            input.extend(std::path::absolute(path)?.as_os_str().as_bytes());
        }
        std::io::Result::Ok(SipHasher24::new().hash(&input))
    };
    compute_hash().unwrap_or_else(|_| rand::random()).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn identity_depends_on_the_address_and_the_state_path() {
        let compute = |address: &str, path: Option<&str>| {
            compute_socket_identity(address.parse().unwrap(), path.map(Path::new))
        };
        let identity = compute("0.0.0.0:7500", None);
        assert_ne!(identity, compute("0.0.0.0:7501", None));
        assert_ne!(identity, compute("0.0.0.0:7500", Some("/run/a.state")));
        let is_stable = identity == compute("0.0.0.0:7500", None);
        assert_eq!(is_stable, get_namespace_cookie().is_ok());
    }
}

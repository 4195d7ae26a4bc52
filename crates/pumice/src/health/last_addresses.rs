//! The addresses that a health check uses. A failure of the name server is none of the checked server, which still
//! has its connections at the name's last addresses.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::task::JoinHandle;

#[derive(Default)]
pub(super) struct LastAddresses {
    addresses: Vec<SocketAddr>,
    /// It outlasts a check, so that a slow name server's answer is used too.
    lookup: Option<JoinHandle<io::Result<Vec<SocketAddr>>>>,
}

impl LastAddresses {
    /// Whether any lookup has succeeded.
    pub fn has_address(&self) -> bool {
        !self.addresses.is_empty()
    }

    /// Starts a lookup unless one is running. If there are earlier addresses, it waits only for a new lookup, for up to
    /// `max_wait`, and returns those unless the lookup has succeeded. It may be cancelled.
    pub async fn refresh_addresses<F>(
        &mut self,
        start_lookup: impl FnOnce() -> F,
        max_wait: Duration,
    ) -> io::Result<&[SocketAddr]>
    where
        F: Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
    {
        let wait = max_wait * u32::from(self.lookup.is_none());
        let lookup = (self.lookup).get_or_insert_with(|| tokio::spawn(start_lookup()));
        let result = match self.addresses.is_empty() {
            true => Ok(lookup.await),
            false => tokio::time::timeout(wait, lookup).await,
        };
        if let Ok(result) = result {
            self.lookup = None;
            match result? {
                Ok(addresses) => self.addresses = addresses,
                Err(error) if self.addresses.is_empty() => return Err(error),
                Err(_) => {}
            }
        }
        Ok(&self.addresses)
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test]
    async fn addresses_outlast_failed_and_slow_lookups_and_follow_late_answers() {
        let [first, second] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let (mut last, long_wait) = (LastAddresses::default(), Duration::from_secs(3600));
        let fail_lookup = || ready(Err(io::ErrorKind::NotFound.into()));
        assert!(
            last.refresh_addresses(fail_lookup, long_wait)
                .await
                .is_err()
        );
        let result = last.refresh_addresses(|| ready(Ok(vec![first])), Duration::ZERO);
        assert_eq!(result.await.unwrap(), [first]);
        assert_eq!(
            last.refresh_addresses(fail_lookup, long_wait)
                .await
                .unwrap(),
            [first]
        );
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let result =
            last.refresh_addresses(|| async { Ok(receiver.await.unwrap()) }, Duration::ZERO);
        assert_eq!(result.await.unwrap(), [first]);
        assert_eq!(
            last.refresh_addresses(pending, long_wait).await.unwrap(),
            [first]
        );
        sender.send(vec![second]).unwrap();
        while last.refresh_addresses(pending, long_wait).await.unwrap() != [second] {}
    }
}

//! Longest-prefix matching, in one hash lookup for each distinct prefix length.

use std::collections::BTreeSet;
use std::net::IpAddr;

use hashbrown::HashMap;
use ipnet::IpNet;

/// Values by IP prefix, of either IP version.
pub(crate) struct PrefixMap<T> {
    values: HashMap<IpNet, T>,
    prefix_lengths: BTreeSet<u8>,
}

impl<T> PrefixMap<T> {
    pub fn find_longest_match(&self, ip: IpAddr) -> Option<&T> {
        self.iter_matches(ip).next()
    }

    /// The values of the prefixes that contain `ip`, longest first.
    pub fn iter_matches(&self, ip: IpAddr) -> impl Iterator<Item = &T> {
        (self.prefix_lengths.iter().rev())
            .filter_map(move |&length| self.values.get(&IpNet::new(ip, length).ok()?.trunc()))
    }
}

impl<T> FromIterator<(IpNet, T)> for PrefixMap<T> {
    fn from_iter<I: IntoIterator<Item = (IpNet, T)>>(entries: I) -> Self {
        let entries = entries.into_iter();
        let values = HashMap::from_iter(entries.map(|(prefix, value)| (prefix.trunc(), value)));
        Self {
            prefix_lengths: values.keys().map(IpNet::prefix_len).collect(),
            values,
        }
    }
}

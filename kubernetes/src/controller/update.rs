//! The entries of the cluster configuration that the controller owns, and how it changes them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use pumice_node::config::{EgressConfig, ServiceConfig, SharedKeys};

use crate::service_spec::find_owner;
use crate::settings::{MAX_GROUP, Settings};
use crate::watches::RESYNC_INTERVAL;

/// What a set of entries stands for. Gateways accept or refuse the change of each owner as a whole.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    Service(String),
    EgressGroup(u8),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct OwnerEntries {
    /// In the order of `GET /config`: by address, and then by protocol.
    pub services: Vec<ServiceConfig>,
    pub egress: Vec<EgressConfig>,
}

impl OwnerEntries {
    /// Removes the hosts that `current` lacks from the egress rules, and returns whether there were any.
    fn remove_new_hosts(&mut self, current: &Self) -> bool {
        let hosts =
            BTreeSet::from_iter((current.egress.iter()).flat_map(|own| own.build_rule().inner));
        let mut has_new_host = false;
        self.egress.retain_mut(|config| {
            let mut rule = config.build_rule();
            has_new_host |= rule.inner.iter().any(|own| !hosts.contains(own));
            rule.inner.retain(|own| hosts.contains(own));
            *config = EgressConfig::from(&rule);
            !rule.inner.is_empty()
        });
        has_new_host
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Entries(pub BTreeMap<Owner, OwnerEntries>);

impl Entries {
    /// Splits `keys` into the controller's entries and everything else. It owns the services that are named
    /// after the cluster, and the egress rules whose hosts are all in one of its groups.
    pub fn extract(settings: &Settings, mut keys: SharedKeys) -> (Self, SharedKeys) {
        let mut entries = BTreeMap::<_, OwnerEntries>::new();
        for service in std::mem::take(&mut keys.services) {
            let owner = find_owner(settings, &service.name).map(|own| Owner::Service(own.into()));
            match owner {
                Some(owner) => entries.entry(owner).or_default().services.push(service),
                None => keys.services.push(service),
            }
        }
        for rule in std::mem::take(&mut keys.egress) {
            let hosts = rule.build_rule().inner;
            let group = (1..=MAX_GROUP).find(|&group| {
                let claims = settings.build_group_claims(group);
                let host_count = claims.get_host_count().unwrap_or(1);
                let last_host = claims
                    .get_claims_at(host_count - 1)
                    .unwrap_or(claims.base.clone());
                hosts.iter().all(|prefix| {
                    (claims.base.iter_addresses().zip(last_host.iter_addresses())).any(
                        |(first, last)| first <= prefix.network() && prefix.broadcast() <= last,
                    )
                })
            });
            match group.map(Owner::EgressGroup) {
                Some(owner) => entries.entry(owner).or_default().egress.push(rule),
                None => keys.egress.push(rule),
            }
        }
        (Self(entries), keys)
    }

    /// The inverse of [`Self::extract`]. The controller's rules come first, so that no general one covers them.
    pub fn merge_into(&self, foreign_keys: &SharedKeys) -> SharedKeys {
        let mut keys = foreign_keys.clone();
        (keys.services).extend(self.0.values().flat_map(|own| own.services.clone()));
        (keys.egress).splice(..0, self.0.values().flat_map(|own| own.egress.clone()));
        keys
    }

    /// Adds the Service `owner`, unless it has no `services`.
    pub fn insert_services(&mut self, owner: &str, services: Vec<ServiceConfig>) {
        if !services.is_empty() {
            let entries = self.0.entry(Owner::Service(owner.to_owned())).or_default();
            entries.services = services;
        }
    }

    pub fn get_services(&self, owner: &str) -> &[ServiceConfig] {
        (self.0.get(&Owner::Service(owner.to_owned()))).map_or(&[], |own| &own.services)
    }
}

/// A gateway's answer to a change.
pub enum Verdict {
    Accepted,
    Refused(String),
}

struct Refusal {
    entries: Option<OwnerEntries>,
    cause: String,
    retry_time: Instant,
}

/// The changes that gateways have refused lately. They are left out, so that they delay no others.
#[derive(Default)]
pub struct Refusals(BTreeMap<Owner, Refusal>);

impl Refusals {
    /// Moves `current` toward `desired` through `put`. It bisects a refused batch, so that every owner whose
    /// change is acceptable gets it, and the others keep their entries.
    pub fn apply_changes(
        &mut self,
        now: Instant,
        current: &mut Entries,
        desired: &Entries,
        mut put: impl FnMut(&Entries) -> anyhow::Result<Verdict>,
    ) -> anyhow::Result<()> {
        (self.0).retain(|owner, refusal| refusal.entries.as_ref() == desired.0.get(owner));
        let owners = BTreeSet::from_iter(current.0.keys().chain(desired.0.keys()).cloned());
        let (mut new_owners, mut batches) = (Vec::new(), Vec::new());
        for owner in owners {
            match self.0.get(&owner) {
                _ if current.0.get(&owner) == desired.0.get(&owner) => _ = self.0.remove(&owner),
                Some(refusal) if refusal.retry_time <= now => batches.push(vec![owner]),
                Some(_) => {}
                None => new_owners.push(owner),
            }
        }
        // A removal may free the address that an addition needs.
        new_owners.sort_by_key(|owner| desired.0.contains_key(owner));
        batches.extend(Some(new_owners).filter(|owners| !owners.is_empty()));
        while let Some(mut batch) = batches.pop() {
            let mut candidate = current.clone();
            for owner in &batch {
                match desired.0.get(owner) {
                    Some(entries) => candidate.0.insert(owner.clone(), entries.clone()),
                    None => candidate.0.remove(owner),
                };
            }
            match (put(&candidate)?, &batch[..]) {
                (Verdict::Accepted, _) => {
                    *current = candidate;
                    self.0.retain(|owner, _| !batch.contains(owner));
                }
                (Verdict::Refused(cause), [owner]) => {
                    tracing::warn!(?owner, cause, "the gateways refuse a change");
                    let refusal = Refusal {
                        entries: desired.0.get(owner).cloned(),
                        cause,
                        retry_time: now + RESYNC_INTERVAL,
                    };
                    self.0.insert(owner.clone(), refusal);
                    // New hosts get the ports that a change frees only once the gateways have released them.
                    if let Some((entries, current_entries)) =
                        candidate.0.get_mut(owner).zip(current.0.get(owner))
                        && entries.remove_new_hosts(current_entries)
                        && entries != current_entries
                        && let Verdict::Accepted = put(&candidate)?
                    {
                        *current = candidate;
                    }
                }
                (Verdict::Refused(_), _) => {
                    let second_half = batch.split_off(batch.len() / 2);
                    batches.extend([second_half, batch]);
                }
            }
        }
        Ok(())
    }

    /// The owner and the cause of each refused Service.
    pub fn iter_causes(&self) -> impl Iterator<Item = (String, String)> {
        self.0.iter().filter_map(|(owner, refusal)| match owner {
            Owner::Service(name) => Some((
                name.clone(),
                format!("the gateways refuse it: {}", refusal.cause),
            )),
            Owner::EgressGroup(_) => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::tests::create_settings;

    fn parse_entries(text: &str) -> (Entries, SharedKeys) {
        Entries::extract(&create_settings(), toml::from_str(text).unwrap())
    }

    #[test]
    fn foreign_keys_survive_the_removal_of_all_own_entries() {
        let format_keys = |service, rule| {
            format!(
                "revoked_endpoints = [7]
                services = [{{name = 'web:80', address = '192.0.2.9:80'}}, {service}]
                egress = [{rule} {{inner = '240.0.0.0/8', public = '203.0.113.9'}}]"
            )
        };
        let text = format_keys(
            "{name = 'k8s.a.b:80', address = '192.0.2.1:80'}",
            "{inner = ['240.0.3.5', '240.0.3.255'], public = '203.0.113.1'},",
        );
        let (entries, foreign_keys) = parse_entries(&text);
        let expected = [Owner::Service("k8s.a.b".into()), Owner::EgressGroup(3)];
        assert!(entries.0.keys().eq(&expected));
        assert_eq!(foreign_keys, toml::from_str(&format_keys("", "")).unwrap());
        assert_eq!(
            entries.merge_into(&foreign_keys),
            toml::from_str(&text).unwrap()
        );
    }

    #[test]
    fn refused_owner_delays_no_other_and_is_retried() {
        let services =
            (0..16).map(|n| format!("{{name = 'k8s.a.s{n}:80', address = '192.0.2.{n}:80'}},"));
        let (desired, _) = parse_entries(&format!("services = [{}]", String::from_iter(services)));
        let (mut refusals, mut current) = (Refusals::default(), Entries::default());
        let mut apply_at = |now, refused_owner| {
            let mut request_count = 0;
            let put = |entries: &Entries| {
                request_count += 1;
                Ok(match entries.get_services(refused_owner) {
                    [] => Verdict::Accepted,
                    _ => Verdict::Refused("cause".into()),
                })
            };
            refusals
                .apply_changes(now, &mut current, &desired, put)
                .unwrap();
            (
                request_count,
                current.0.len(),
                refusals.iter_causes().count(),
            )
        };
        let now = Instant::now();
        assert_eq!(apply_at(now, "k8s.a.s5"), (9, 15, 1));
        assert_eq!(apply_at(now, "k8s.a.s5"), (0, 15, 1));
        assert_eq!(apply_at(now + RESYNC_INTERVAL, ""), (1, 16, 0));
    }
}

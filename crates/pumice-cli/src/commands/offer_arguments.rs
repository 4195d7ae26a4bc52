//! The weight, health check and drain options of `serve` and `agent`.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use pumice::DEFAULT_WEIGHT;
use pumice::HostAddress;
use pumice::health::{HealthCheck, HttpPath, TlsClient};
use pumice::offer::{OfferSource, ResetPolicy};
use pumice_config::{ConfigDuration, parse_service_name};

use crate::ArgumentError;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Weight and health (NAME= limits an option to one service)")]
pub struct OfferArguments {
    /// This backend's share of new connections [default: 100]
    #[arg(long, value_name = "[NAME=]WEIGHT")]
    weight: Vec<Scoped<u16>>,
    /// A file whose number replaces --weight while it exists. It is read every second
    #[arg(long, value_name = "[NAME=]FILE")]
    weight_file: Vec<Scoped<PathBuf>>,
    /// Reset the TCP connections evenly over this time, after SIGTERM or once the weight falls to 0
    #[arg(long, value_name = "[NAME=]DURATION")]
    close_over: Vec<Scoped<ConfigDuration>>,
    /// Take new connections only while the server passes a check: `tcp`, an HTTP path such as /health, https://HOST/PATH, or `none`
    #[arg(long, value_name = "[NAME=]CHECK")]
    health_check: Vec<Scoped<CheckKind>>,
    /// The TCP address to check [default: the server's]
    #[arg(long, value_name = "[NAME=]HOST:PORT", requires = "health_check")]
    health_address: Vec<Scoped<HostAddress>>,
    /// The certificate authorities of an HTTPS check, in PEM format [default: any certificate passes]
    #[arg(long, value_name = "[NAME=]FILE", requires = "health_check")]
    health_ca_file: Vec<Scoped<PathBuf>>,
    /// Whether to `keep` or `reset` the TCP connections and UDP flows when the server becomes unhealthy [default: keep]
    #[arg(long, value_name = "[NAME=]ACTION", requires = "health_check")]
    on_unhealthy: Vec<Scoped<UnhealthyAction>>,
    /// The time between checks
    #[arg(
        long,
        value_name = "DURATION",
        default_value = "2s",
        requires = "health_check"
    )]
    health_interval: ConfigDuration,
    /// A check that takes longer has failed
    #[arg(
        long,
        value_name = "DURATION",
        default_value = "2s",
        requires = "health_check"
    )]
    health_timeout: ConfigDuration,
    /// The consecutive passes that make the server healthy
    #[arg(
        long,
        value_name = "COUNT",
        default_value = "2",
        requires = "health_check"
    )]
    health_rise: NonZeroU32,
    /// The consecutive failures that make the server unhealthy
    #[arg(
        long,
        value_name = "COUNT",
        default_value = "3",
        requires = "health_check"
    )]
    health_fall: NonZeroU32,
}

/// A value for one service, for all ports of one name, or for every service.
#[derive(Clone)]
struct Scoped<T> {
    name: Option<String>,
    value: T,
}

impl<T: FromStr<Err: ToString>> FromStr for Scoped<T> {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let split_name = |(name, value)| Some((Some(parse_service_name(name).ok()?), value));
        let (name, value) = (text.split_once('=').and_then(split_name)).unwrap_or((None, text));
        let value = value.parse().map_err(|error: T::Err| error.to_string())?;
        Ok(Self { name, value })
    }
}

/// The scopes that include the service `name`, the narrowest first.
fn list_scopes(name: Option<&str>) -> [Option<&str>; 3] {
    [name, name.and_then(|name| name.split(':').next()), None]
}

/// The last of `values` in the narrowest scope of the service `name`.
fn select_value<'a, T>(values: &'a [Scoped<T>], name: Option<&str>) -> Option<&'a T> {
    let find_last = |scope| values.iter().rfind(|own| own.name.as_deref() == scope);
    Some(&list_scopes(name).into_iter().find_map(find_last)?.value)
}

fn list_names<T>(values: &[Scoped<T>]) -> Vec<&str> {
    (values.iter().filter_map(|own| own.name.as_deref())).collect()
}

#[derive(Clone)]
enum CheckKind {
    None,
    Tcp,
    Http(HttpPath),
    Https { host: String, path: HttpPath },
}

impl FromStr for CheckKind {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once("://") {
            _ if text.eq_ignore_ascii_case("none") => Ok(Self::None),
            _ if text.eq_ignore_ascii_case("tcp") => Ok(Self::Tcp),
            Some((scheme, rest)) if scheme.eq_ignore_ascii_case("https") => {
                let (host, path) = rest.split_once('/').unwrap_or((rest, ""));
                Ok(Self::Https {
                    host: host.trim_matches(['[', ']']).into(),
                    path: format!("/{path}").parse()?,
                })
            }
            _ => text.parse().map(Self::Http),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum UnhealthyAction {
    Keep,
    Reset,
}

impl FromStr for UnhealthyAction {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.to_ascii_lowercase().as_str() {
            "keep" => Ok(Self::Keep),
            "reset" => Ok(Self::Reset),
            _ => Err("expected `keep` or `reset`"),
        }
    }
}

impl OfferArguments {
    /// Fails if an option has a `NAME=` that applies to none of `service_names`.
    pub fn check_names(&self, service_names: &[&str]) -> Result<(), ArgumentError> {
        let names = [
            list_names(&self.weight),
            list_names(&self.weight_file),
            list_names(&self.close_over),
            list_names(&self.health_check),
            list_names(&self.health_address),
            list_names(&self.health_ca_file),
            list_names(&self.on_unhealthy),
        ];
        let is_unknown = |name: &&str| {
            (service_names.iter()).all(|&own| !list_scopes(Some(own)).contains(&Some(name)))
        };
        (names.concat().into_iter().find(is_unknown)).map_or(Ok(()), |name| {
            Err(ArgumentError::from_cause(format!(
                "an option starts with `{name}=`, but no --service has that name"
            )))
        })
    }

    /// `drain_timeout`, or the longest `--close-over` if that is longer.
    pub fn extend_drain_timeout(&self, drain_timeout: Duration) -> Duration {
        (self.close_over.iter().map(|own| own.value.0)).fold(drain_timeout, Duration::max)
    }

    pub fn build_reset_policy(&self, name: Option<&str>) -> ResetPolicy {
        ResetPolicy {
            resets_when_unhealthy: select_value(&self.on_unhealthy, name)
                == Some(&UnhealthyAction::Reset),
            drain_period: select_value(&self.close_over, name).map(|period| period.0),
        }
    }

    /// The check of the service `name` is of `server` unless another address is given. It starts with `preamble`
    /// only if it goes to the port of `server`.
    pub fn build_offer(
        &self,
        name: Option<&str>,
        server: &HostAddress,
        preamble: Vec<u8>,
    ) -> Result<OfferSource, ArgumentError> {
        let http_path = match select_value(&self.health_check, name) {
            None | Some(CheckKind::None) => None,
            Some(CheckKind::Tcp) => Some(None),
            Some(CheckKind::Http(path)) => Some(Some(path.clone())),
            Some(CheckKind::Https { host, path }) => {
                let ca_file = select_value(&self.health_ca_file, name).map(PathBuf::as_path);
                let client = TlsClient::new(host, ca_file)
                    .map_err(|cause| ArgumentError::from_cause(format!("HTTPS check: {cause}")))?;
                Some(Some(path.clone().with_tls(client)))
            }
        };
        let address = select_value(&self.health_address, name).unwrap_or(server);
        Ok(OfferSource {
            weight: *select_value(&self.weight, name).unwrap_or(&DEFAULT_WEIGHT),
            weight_file: select_value(&self.weight_file, name).cloned(),
            health_check: http_path.map(|http_path| HealthCheck {
                http_path,
                preamble: match address.get_port() == server.get_port() {
                    true => preamble,
                    false => Vec::new(),
                },
                address: address.clone(),
                interval: self.health_interval.0,
                timeout: self.health_timeout.0,
                rise_count: self.health_rise,
                fall_count: self.health_fall,
            }),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn narrowest_scope_wins() {
        let values =
            ["Web:443=a", "web=b", "/c=d"].map(|text| text.parse::<Scoped<String>>().unwrap());
        let names = [
            Some("web:443"),
            Some("web:80"),
            Some("web"),
            Some("db"),
            None,
        ];
        assert_eq!(
            names.map(|name| select_value(&values, name).unwrap().as_str()),
            ["a", "b", "b", "/c=d", "/c=d"]
        );
    }
}

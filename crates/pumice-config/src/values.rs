//! Value types that several files share.

use std::fmt;
use std::marker::PhantomData;
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;
use serde::de::{self, DeserializeOwned, IntoDeserializer};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The valid values of `path_mtu`: from the IPv6 minimum to a jumbo frame.
pub const PATH_MTU_RANGE: RangeInclusive<u16> = 1280..=9000;

const DURATION_SYNTAX: &str = "a duration with a unit, such as \"2s\"";

/// Returns the cause of the error if `value` is outside `range`.
pub fn check_range<T: PartialOrd + fmt::Display>(
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), String> {
    match range.contains(&value) {
        true => Ok(()),
        false => Err(format!(
            "expected {} to {}, found {value}",
            range.start(),
            range.end()
        )),
    }
}

/// A duration written with a unit, such as `"2s"`, `"2000ms"` or `"1h 30m"`, in any letter case.
/// Zero needs no unit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConfigDuration(pub Duration);

impl From<Duration> for ConfigDuration {
    fn from(duration: Duration) -> Self {
        Self(duration)
    }
}

impl From<ConfigDuration> for Duration {
    fn from(duration: ConfigDuration) -> Self {
        duration.0
    }
}

impl FromStr for ConfigDuration {
    type Err = humantime::DurationError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        humantime::parse_duration(&text.trim().to_lowercase()).map(Self)
    }
}

impl fmt::Display for ConfigDuration {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_duration(self.0).fmt(formatter)
    }
}

/// For `#[serde(deserialize_with)]`: reads a duration that may be months long, and must never be too short.
/// Where its neighbours suggest months, as in `"1y 6M"`, the unit `m` is months, and a warning says so.
pub fn deserialize_long_duration<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<ConfigDuration, D::Error> {
    let text: String = deserializer.deserialize_any(TextVisitor(DURATION_SYNTAX, PhantomData))?;
    let duration = ConfigDuration::deserialize(text.as_str().into_deserializer())?;
    let characters = Vec::from_iter(text.chars());
    let chunks = characters.chunk_by(|left, right| left.is_alphabetic() == right.is_alphabetic());
    let tokens = Vec::from_iter(chunks.map(String::from_iter));
    let has_prefix = |token: &str, prefixes: &[&str]| {
        (prefixes.iter()).any(|prefix| token.to_lowercase().starts_with(prefix))
    };
    let has_days = (tokens.iter()).any(|token| has_prefix(token, &["y", "mo", "w", "d"]));
    // A hundred months or more are implausible, and would exceed the limit of a duration.
    let has_at_most_two_digits = |number: &str| number.trim().len() <= 2;
    let explicit_text = String::from_iter(tokens.iter().enumerate().map(|(index, token)| {
        // Numbers and units alternate.
        let previous_unit = index.checked_sub(2).map_or("", |index| &tokens[index]);
        let is_months = has_days
            && token.eq_ignore_ascii_case("m")
            && has_at_most_two_digits(&tokens[index - 1])
            && !has_prefix(previous_unit, &["h"])
            && !(token == "m" && has_prefix(previous_unit, &["mo", "w", "d"]));
        if is_months { "months" } else { token }
    }));
    if explicit_text == text {
        return Ok(duration);
    }
    tracing::warn!(
        "the unit `m` in {text:?} is ambiguous, and is read as {explicit_text:?}; write `months` or `min`"
    );
    ConfigDuration::deserialize(explicit_text.into_deserializer())
}

/// A number of bytes, written with a unit in any letter case, such as `"10GiB"` or `"500 MB"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConfigSize(pub u64);

impl FromStr for ConfigSize {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.trim().parse().map(|ByteSize(bytes)| Self(bytes))
    }
}

impl fmt::Display for ConfigSize {
    /// Uses a unit only if that loses no byte.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rounded = ByteSize(self.0).to_string();
        match rounded.parse() == Ok(*self) {
            true => formatter.write_str(&rounded),
            false => write!(formatter, "{} B", self.0),
        }
    }
}

/// A non-empty range of ports above 0, written `"1024-65535"`, or one port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PortRange(pub RangeInclusive<u16>);

impl FromStr for PortRange {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        match (first.trim().parse(), last.trim().parse()) {
            (Ok(first @ 1..), Ok(last)) if first <= last => Ok(Self(first..=last)),
            _ => Err("ports must be 1 to 65535, the lower one first"),
        }
    }
}

impl fmt::Display for PortRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.0.start(), self.0.end())
    }
}

/// Key material, written in hexadecimal and hidden from `Debug` output.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SecretBytes<const LENGTH: usize>(pub [u8; LENGTH]);

impl<const LENGTH: usize> fmt::Debug for SecretBytes<LENGTH> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretBytes(..)")
    }
}

impl<const LENGTH: usize> Serialize for SecretBytes<LENGTH> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex::encode(self.0))
    }
}

impl<'de, const LENGTH: usize> Deserialize<'de> for SecretBytes<LENGTH> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut bytes = [0; LENGTH];
        hex::decode_to_slice(String::deserialize(deserializer)?.trim(), &mut bytes).map_err(
            |_| de::Error::custom(format_args!("expected {} hexadecimal digits", 2 * LENGTH)),
        )?;
        Ok(Self(bytes))
    }
}

/// The `version` key of a stored file, which must equal `VERSION`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FormatVersion<const VERSION: u32>;

impl<const VERSION: u32> Serialize for FormatVersion<VERSION> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u32(VERSION)
    }
}

impl<'de, const VERSION: u32> Deserialize<'de> for FormatVersion<VERSION> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match u32::deserialize(deserializer)? {
            version if version == VERSION => Ok(Self),
            version => Err(de::Error::custom(format_args!(
                "this program reads format version {VERSION}, found {version}"
            ))),
        }
    }
}

const MAX_NAME_BYTES: usize = 63;

/// Checks the syntax of a service's or a zone's name, and returns it in lower case.
pub fn parse_name(name: &str) -> Result<String, String> {
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_name_byte) {
        return Ok(name.to_ascii_lowercase());
    }
    Err(format!(
        "expected 1 to {MAX_NAME_BYTES} ASCII letters, digits, `-`, `_` or `.`, found {name:?}"
    ))
}

/// Parses a string, or the digits of an integer, with [`FromStr`].
struct TextVisitor<T>(&'static str, PhantomData<T>);

impl<T: FromStr<Err: fmt::Display>> de::Visitor<'_> for TextVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.0)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        text.parse().map_err(|error| {
            E::custom(format_args!("expected {}, found {text:?}: {error}", self.0))
        })
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<T, E> {
        self.visit_str(&number.to_string())
    }
}

macro_rules! implement_serde_as_text {
    ($type:ty, $expected:expr) => {
        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_any(TextVisitor($expected, PhantomData))
            }
        }
    };
}

implement_serde_as_text!(ConfigDuration, DURATION_SYNTAX);
implement_serde_as_text!(ConfigSize, "a size with a unit, such as \"10GiB\"");
implement_serde_as_text!(
    crate::ServicePorts,
    "ports, such as 443 or \"udp/5683-5684\""
);
implement_serde_as_text!(PortRange, "a port range, such as \"1024-65535\"");

/// For `#[serde(deserialize_with)]`: reads, in any letter case, an enum whose serialized variant
/// names are lower case.
pub fn deserialize_ignoring_case<'de, D: Deserializer<'de>, T: DeserializeOwned>(
    deserializer: D,
) -> Result<T, D::Error> {
    parse_variant(&String::deserialize(deserializer)?)
}

/// [`deserialize_ignoring_case`] for an optional field, which also needs `#[serde(default)]`.
pub fn deserialize_option_ignoring_case<'de, D: Deserializer<'de>, T: DeserializeOwned>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    Option::<String>::deserialize(deserializer)?
        .map(|name| parse_variant(&name))
        .transpose()
}

fn parse_variant<T: DeserializeOwned, E: de::Error>(name: &str) -> Result<T, E> {
    T::deserialize(name.trim().to_lowercase().into_deserializer())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(rename_all = "kebab-case")]
    enum Steering {
        EcmpModulo,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Document {
        #[serde(deserialize_with = "deserialize_ignoring_case")]
        steering: Steering,
        start: ConfigDuration,
        stop: ConfigDuration,
        ports: PortRange,
        sizes: [ConfigSize; 2],
    }

    #[test]
    fn values_parse_as_typed_and_round_trip() {
        let text = "steering = 'ECMP-Modulo'\nstart = 0\nstop = '1.5 S'\nports = '10 - 20'\n\
                    sizes = ['2 gib', '1.5MB']";
        let expected = Document {
            steering: Steering::EcmpModulo,
            start: Duration::ZERO.into(),
            stop: Duration::from_millis(1500).into(),
            ports: PortRange(10..=20),
            sizes: [2 << 30, 1_500_000].map(ConfigSize),
        };
        assert_eq!(toml::from_str(text).as_ref(), Ok(&expected));
        let serialized = toml::to_string(&expected).unwrap();
        assert_eq!(toml::from_str(&serialized), Ok(expected));
    }

    #[test]
    fn invalid_port_ranges_are_refused() {
        for text in ["0-10", "20-10", "1-65536", "", "1-2-3"] {
            assert!(text.parse::<PortRange>().is_err(), "{text}");
        }
    }
}

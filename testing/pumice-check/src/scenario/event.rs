//! The `[[events]]` tables of a scenario.

use std::fmt;

use pumice_config::{ConfigDuration, deserialize_ignoring_case, deserialize_option_ignoring_case};
use serde::{Deserialize, Serialize};

use crate::{Initiator, RotationStep, Side, Waiver};

/// One `[[events]]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    /// The time of the first occurrence.
    pub at: ConfigDuration,
    /// What happens.
    #[serde(deserialize_with = "deserialize_ignoring_case")]
    pub action: Action,
    /// The subjects of a process action.
    #[serde(default)]
    pub targets: Vec<TargetPattern>,
    /// The period of repetition.
    pub every: Option<ConfigDuration>,
    /// The latest time of a repetition. The default is the scenario's `duration`.
    pub until: Option<ConfigDuration>,
    /// The class of a flow action.
    pub flows: Option<String>,
    /// The first flow index of a flow action.
    pub offset: Option<u64>,
    /// The number of flows of a flow action.
    pub count: Option<u64>,
    /// The span of a burst.
    pub over: Option<ConfigDuration>,
    /// Overrides the class's initiator for a burst.
    #[serde(default, deserialize_with = "deserialize_option_ignoring_case")]
    pub initiator: Option<Initiator>,
    /// Limits a burst to flows whose opener last used one of these gateways.
    #[serde(default)]
    pub via: Vec<TargetPattern>,
    /// The ends that `damage_backups` or `forget` acts on. The default is both.
    #[serde(default, deserialize_with = "deserialize_option_ignoring_case")]
    pub side: Option<Sides>,
    /// How `damage_backups` damages. The default is `delete`.
    #[serde(default, deserialize_with = "deserialize_option_ignoring_case")]
    pub mode: Option<DamageMode>,
}

impl Event {
    /// An event with no optional key set.
    pub fn new(at: impl Into<ConfigDuration>, action: Action) -> Self {
        Self {
            at: at.into(),
            action,
            targets: Vec::new(),
            every: None,
            until: None,
            flows: None,
            offset: None,
            count: None,
            over: None,
            initiator: None,
            via: Vec::new(),
            side: None,
            mode: None,
        }
    }
}

/// What an event does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// SIGKILL.
    Kill,
    /// Kill if needed, and start empty with the same identity and address.
    Restart,
    /// SIGSTOP.
    Pause,
    /// SIGCONT.
    Resume,
    /// Leave gracefully.
    Drain,
    /// Drop all traffic of the target.
    Isolate,
    /// End an isolation.
    Heal,
    /// Start a new gateway or backend.
    Add,
    /// Restart an endpoint with the same identity at a new address.
    Move,
    /// Kill an endpoint and start another identity at its address.
    Replace,
    /// Make flows do one exchange each.
    Burst,
    /// Damage the stored backups of flows.
    DamageBackups,
    /// Abort flows at one end, silently.
    Forget,
    /// Abort flows at one end, with an RST.
    Abort,
    /// Cut the power of the devices of flows.
    Vanish,
    /// Tell the gateways that a gateway or an inside endpoint is dead.
    Evict,
    /// Apply a changed cluster configuration.
    Reconfigure,
    /// Take the next step of a rotation of the cluster secret.
    RotateSecret,
}

impl Action {
    /// Whether the action applies to the whole cluster, and so selects nothing.
    pub fn is_cluster_action(self) -> bool {
        matches!(self, Self::Reconfigure | Self::RotateSecret)
    }

    /// Whether the action selects flows rather than targets.
    pub fn is_flow_action(self) -> bool {
        matches!(
            self,
            Self::Burst | Self::DamageBackups | Self::Forget | Self::Abort | Self::Vanish
        )
    }
}

/// One end of a flow, or both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Sides {
    /// Only the opener.
    Opener,
    /// Only the acceptor.
    Acceptor,
    /// Both ends.
    Both,
}

impl Sides {
    /// Whether `side` is selected.
    pub fn contains(self, side: Side) -> bool {
        !matches!(
            (self, side),
            (Self::Opener, Side::Acceptor) | (Self::Acceptor, Side::Opener)
        )
    }
}

/// How a backup is damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DamageMode {
    /// The backup is removed.
    Delete,
    /// Its bytes are altered.
    Corrupt,
    /// It is replaced by another session's intact backup.
    Swap,
}

/// A kind of process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// A gateway.
    Gateway,
    /// An inside acceptor.
    Backend,
    /// An inside opener.
    Client,
    /// An outside acceptor.
    Server,
    /// An outside opener. Never the target of an event.
    Device,
}

impl Role {
    /// Whether processes of this role belong to a zone.
    pub fn is_in_zone(self) -> bool {
        matches!(self, Self::Gateway | Self::Backend | Self::Client)
    }

    /// Returns which end of its flows an endpoint of this role is.
    pub fn get_side(self) -> Side {
        match self {
            Self::Device | Self::Client => Side::Opener,
            _ => Side::Acceptor,
        }
    }
}

/// One gateway or endpoint, across its restarts and replacements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Target {
    /// Its kind.
    pub role: Role,
    /// Its index among that kind.
    pub index: u32,
}

impl Target {
    /// The target `role:index`.
    pub const fn new(role: Role, index: u32) -> Self {
        Self { role, index }
    }
}

/// An entry of `targets` or `via` as written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum TargetPattern {
    /// Such as `"backend:3"`.
    One(Target),
    /// Such as `"backend:any"`.
    Any(Role),
    /// Such as `"zone:1"`: every gateway and inside endpoint of that zone.
    Zone(u32),
}

impl TargetPattern {
    /// Returns the role that it names, unless it names a zone.
    pub fn get_role(self) -> Option<Role> {
        match self {
            Self::One(Target { role, .. }) | Self::Any(role) => Some(role),
            Self::Zone(_) => None,
        }
    }

    /// Whether it can select a target of `role`.
    pub fn has_role(self, role: Role) -> bool {
        self.get_role()
            .map_or(role.is_in_zone(), |own_role| own_role == role)
    }
}

impl From<Target> for TargetPattern {
    fn from(target: Target) -> Self {
        Self::One(target)
    }
}

impl TryFrom<String> for TargetPattern {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let parse_pattern = || {
            let (name, index) = text.split_once(':')?;
            let (name, index) = (name.trim(), index.trim());
            if name.eq_ignore_ascii_case("zone") {
                return index.parse().ok().map(Self::Zone);
            }
            let role = [Role::Gateway, Role::Backend, Role::Client, Role::Server]
                .into_iter()
                .find(|role| role.to_string().eq_ignore_ascii_case(name))?;
            match index.eq_ignore_ascii_case("any") {
                true => Some(Self::Any(role)),
                false => Some(Self::One(Target::new(role, index.parse().ok()?))),
            }
        };
        parse_pattern().ok_or_else(|| {
            format!(
                "expected gateway, backend, client or server, a colon, and an index or `any`, \
                 or `zone:` and an index, found {text:?}"
            )
        })
    }
}

impl From<TargetPattern> for String {
    fn from(pattern: TargetPattern) -> Self {
        match pattern {
            TargetPattern::One(target) => target.to_string(),
            TargetPattern::Any(role) => format!("{role}:any"),
            TargetPattern::Zone(zone) => format!("zone:{zone}"),
        }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.role, self.index)
    }
}

/// Displays a unit variant by its serialized name.
macro_rules! implement_display_as_serialized {
    ($($type:ty),*) => {$(
        impl fmt::Display for $type {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.serialize(formatter)
            }
        }
    )*};
}

implement_display_as_serialized!(Role, Action, RotationStep, Side, Waiver);

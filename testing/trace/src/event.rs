//! The lines of a trace.

use std::fmt;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::{Map, Value, json};

use crate::NodeChange;

pub const REPLICAS: usize = 5;
/// BOLT 2 allows 483 in each direction.
pub const MAX_HTLCS: u16 = 966;
pub(crate) const DEFAULT_EXPIRY: u32 = 1000;
pub(crate) const DEFAULT_WITHIN: u32 = 6;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// Milliseconds since the run began.
    pub t: f64,
    #[serde(flatten)]
    pub op: Op,
}

/// What happens. Optional fields have their defaults filled in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self", tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum Op {
    Update {
        ch: u32,
        htlcs: u16,
        #[serde(default = "number::<DEFAULT_EXPIRY>", skip_serializing_if = "is::<DEFAULT_EXPIRY>")]
        expiry: u32,
    },
    Open {
        ch: u32,
    },
    Close {
        chs: Vec<u32>,
        #[serde(default = "number::<DEFAULT_WITHIN>")]
        within: u32,
    },
    MutualClose {
        ch: u32,
    },
    Cheat {
        ch: u32,
        back: u64,
        #[serde(default)]
        second_stage: bool,
    },
    RemoteClose {
        ch: u32,
    },

    Mine {
        #[serde(default = "number::<1>")]
        blocks: u32,
    },
    Feerate {
        sat_vb: f64,
        #[serde(default = "default_floor")]
        floor: f64,
    },
    Reorg {
        depth: u32,
    },
    BitcoinNode(NodeChange),

    Kill {
        replica: u8,
    },
    Start {
        replica: u8,
    },
    PowerOff {
        replica: u8,
    },
    Pause {
        replica: u8,
    },
    Resume {
        replica: u8,
    },
    Snapshot {
        replica: u8,
        /// The data folder alone, without the durable witness.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        store_only: bool,
    },
    Restore {
        replica: u8,
    },
    Wipe {
        replica: u8,
    },
    Partition {
        sides: Vec<Vec<Party>>,
        #[serde(default)]
        one_way: bool,
    },
    ChainOff {
        replica: u8,
    },
    ChainOn {
        replica: u8,
    },
    Heal,
    RestartClient {
        /// Absent for all of them.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        node: Option<u32>,
    },

    ControlOff,
    ControlOn,
    Map {
        action: MapAction,
    },
    /// Any line with `host`.
    #[serde(skip)]
    OnHost {
        host: u8,
        op: HostOp,
    },
    /// A replica's fault with `cell`. Without that field it strikes cell 0.
    #[serde(skip)]
    InCell {
        cell: u8,
        op: Box<Op>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MapAction {
    /// Copies etcd's data folder, as of one instant.
    Snapshot,
    /// Starts etcd again on that copy.
    Restore,
    /// Gives every slot to a random host of its zone, under a higher generation.
    Scramble,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HostOp {
    Kill,
    Start,
    PowerOff,
    Pause,
    Resume,
    Wipe,
    ChainOff,
    ChainOn,
    Destroy,
    AddHost,
    Drain,
}

impl Op {
    /// From a line's fields other than `t`. One that the operation does not take is an error.
    pub(crate) fn from_fields(mut fields: Map<String, Value>) -> serde_json::Result<Self> {
        use serde_json::Error;
        let name = fields.get("op").ok_or_else(|| Error::missing_field("op"))?;
        if fields.contains_key("host") || matches!(name.as_str(), Some("destroy" | "add_host" | "drain")) {
            #[derive(Deserialize)]
            #[serde(deny_unknown_fields)]
            struct OnHost {
                op: HostOp,
                host: u8,
            }
            return OnHost::deserialize(&fields).map(|OnHost { op, host }| Op::OnHost { host, op });
        }
        let cell = fields.remove("cell").map(u8::deserialize).transpose()?;
        let op = Self::deserialize(&fields)?;
        // Serde lets a variant with no fields have any.
        if let (Op::Heal | Op::ControlOff | Op::ControlOn, Some(name)) =
            (&op, fields.keys().find(|name| *name != "op"))
        {
            return Err(Error::unknown_field(name, &[]));
        }
        match cell {
            None => Ok(op),
            Some(cell) if op.replica().is_some() => Ok(Op::InCell { cell, op: op.into() }),
            Some(_) => Err(Error::custom("unknown field `cell`, which only a replica's fault takes")),
        }
    }
}

impl<'de> Deserialize<'de> for Op {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_fields(Map::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}

impl Serialize for Op {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Op::OnHost { host, op } => json!({"op": op, "host": host}).serialize(serializer),
            Op::InCell { cell, op } => {
                let mut fields = json!(op);
                fields["cell"] = json!(cell);
                fields.serialize(serializer)
            }
            _ => Self::serialize(self, serializer),
        }
    }
}

pub(crate) fn number<const N: u32>() -> u32 {
    N
}

pub(crate) fn is<const N: u32>(value: &u32) -> bool {
    *value == N
}

fn default_floor() -> f64 {
    1.0
}

impl Op {
    /// Whether this belongs in `faults.jsonl`.
    pub fn is_fault(&self) -> bool {
        self.replica().is_some()
            || self.needs_pool()
            || matches!(self, Op::Partition { .. } | Op::Heal | Op::RestartClient { .. })
    }

    pub fn needs_pool(&self) -> bool {
        match self {
            Op::OnHost { .. }
            | Op::InCell { cell: 1.., .. }
            | Op::ControlOff
            | Op::ControlOn
            | Op::Map { .. } => true,
            Op::Partition { sides, .. } => sides.concat().contains(&Party::Control),
            _ => false,
        }
    }

    /// The cell that a replica's fault strikes, and the fault without it.
    pub fn in_cell(&self) -> (u8, &Op) {
        if let Op::InCell { cell, op } = self { (*cell, op) } else { (0, self) }
    }

    /// The replica that a fault hits, if it hits just one.
    pub fn replica(&self) -> Option<u8> {
        match *self.in_cell().1 {
            Op::Kill { replica }
            | Op::Start { replica }
            | Op::PowerOff { replica }
            | Op::Pause { replica }
            | Op::Resume { replica }
            | Op::Snapshot { replica, .. }
            | Op::Restore { replica }
            | Op::Wipe { replica }
            | Op::ChainOff { replica }
            | Op::ChainOn { replica } => Some(replica),
            _ => None,
        }
    }

    /// A replica's fault, if a host can have the same.
    pub fn as_on_host(&self) -> Option<HostOp> {
        self.replica().and_then(|_| HostOp::deserialize(&json!(self)["op"]).ok())
    }

    /// The channels that a traffic event names.
    pub fn channels(&self) -> &[u32] {
        match self {
            Op::Update { ch, .. }
            | Op::Open { ch }
            | Op::MutualClose { ch }
            | Op::Cheat { ch, .. }
            | Op::RemoteClose { ch } => std::slice::from_ref(ch),
            Op::Close { chs, .. } => chs,
            _ => &[],
        }
    }
}

/// The operation as a trace spells it, and for a fault, whom it hits.
impl fmt::Display for Op {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let fields = serde_json::to_value(self).map_err(|_| fmt::Error)?;
        f.write_str(fields["op"].as_str().unwrap_or_default())?;
        match self {
            Op::Partition { sides, one_way } => {
                let names =
                    |side: &Vec<Party>| side.iter().map(Party::to_string).collect::<Vec<_>>().join(",");
                let sides: Vec<_> = sides.iter().map(names).collect();
                write!(f, " {}{}", sides.join(" | "), if *one_way { " (one way)" } else { "" })
            }
            Op::OnHost { host, .. } => write!(f, " host {host}"),
            Op::InCell { cell, op } => write!(f, " {} of cell {cell}", op.replica().unwrap_or_default()),
            Op::RestartClient { node: Some(node) } => write!(f, " {node}"),
            _ => self.replica().map_or(Ok(()), |replica| write!(f, " {replica}")),
        }
    }
}

/// A member of one side of a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "serde_json::Value", into = "serde_json::Value")]
pub enum Party {
    /// In a pool, a host.
    Replica(u8),
    /// Every node.
    Client,
    /// A pool's placement service.
    Control,
}

impl TryFrom<serde_json::Value> for Party {
    type Error = String;

    fn try_from(value: serde_json::Value) -> Result<Self, String> {
        match u8::deserialize(&value) {
            Ok(number) => Ok(Party::Replica(number)),
            _ if value == "control" => Ok(Party::Control),
            _ if value == "client" => Ok(Party::Client),
            _ => Err(format!("a side holds numbers, \"client\" and \"control\", not {value}")),
        }
    }
}

impl From<Party> for serde_json::Value {
    fn from(party: Party) -> Self {
        match party {
            Party::Replica(replica) => replica.into(),
            Party::Client => "client".into(),
            Party::Control => "control".into(),
        }
    }
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Party::Replica(replica) => write!(f, "{replica}"),
            Party::Client => f.write_str("client"),
            Party::Control => f.write_str("control"),
        }
    }
}

//! Between protobuf messages and the channel's own types, for everything that travels both ways.

use std::sync::Arc;

use channel::{
    Announcement, Basepoints, ChannelLimits, ChannelParams, Commitment, CommitmentSignatures,
    CounterpartyCommitment, Direction, Funding, HolderCommitment, Htlc, OwnFees, Party, PaymentHash, Point,
    Preimage, Revocation, Secret, Signature, Step,
};

use crate::pb;

/// A field that cannot be read. It names the field and never quotes the value, which may be a secret.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {cause}", path.join("."))]
pub struct BadField {
    path: Vec<&'static str>,
    cause: String,
}

impl BadField {
    fn new(cause: impl Into<String>) -> Self {
        Self { path: Vec::new(), cause: cause.into() }
    }
}

/// A type with a protobuf form `P`.
pub trait Proto<P>: Sized {
    fn from_proto(message: P) -> Result<Self, BadField>;
    fn to_proto(&self) -> P;
}

/// Reads the field called `name`.
pub(crate) fn field<P, T: Proto<P>>(name: &'static str, value: P) -> Result<T, BadField> {
    T::from_proto(value).map_err(|mut bad| {
        bad.path.insert(0, name);
        bad
    })
}

macro_rules! same {
    ($($type:ty),*) => {$(
        impl Proto<$type> for $type {
            fn from_proto(value: $type) -> Result<Self, BadField> {
                Ok(value)
            }

            fn to_proto(&self) -> $type {
                *self
            }
        }
    )*};
}
same!(bool, u8, u32, u64);

impl Proto<u32> for u16 {
    fn from_proto(value: u32) -> Result<Self, BadField> {
        value.try_into().map_err(|_| BadField::new(format!("must be at most {}", Self::MAX)))
    }

    fn to_proto(&self) -> u32 {
        (*self).into()
    }
}

impl<const N: usize> Proto<Vec<u8>> for [u8; N] {
    fn from_proto(bytes: Vec<u8>) -> Result<Self, BadField> {
        bytes[..].try_into().map_err(|_| BadField::new(format!("must be {N} bytes, not {}", bytes.len())))
    }

    fn to_proto(&self) -> Vec<u8> {
        self.to_vec()
    }
}

macro_rules! bytes {
    ($($type:ty),*) => {$(
        impl Proto<Vec<u8>> for $type {
            fn from_proto(bytes: Vec<u8>) -> Result<Self, BadField> {
                Proto::from_proto(bytes).map(Self)
            }

            fn to_proto(&self) -> Vec<u8> {
                self.0.to_vec()
            }
        }
    )*};
}
bytes!(Announcement, PaymentHash, Point, Preimage, Secret, Signature);

impl Proto<i32> for Direction {
    fn from_proto(value: i32) -> Result<Self, BadField> {
        match value.try_into() {
            Ok(pb::htlc::Direction::Offered) => Ok(Self::Offered),
            Ok(pb::htlc::Direction::Received) => Ok(Self::Received),
            _ => Err(BadField::new("must be DIRECTION_OFFERED or DIRECTION_RECEIVED")),
        }
    }

    fn to_proto(&self) -> i32 {
        match self {
            Self::Offered => pb::htlc::Direction::Offered.into(),
            Self::Received => pb::htlc::Direction::Received.into(),
        }
    }
}

impl<P, T: Proto<P>> Proto<Vec<P>> for Vec<T> {
    fn from_proto(items: Vec<P>) -> Result<Self, BadField> {
        items.into_iter().map(T::from_proto).collect()
    }

    fn to_proto(&self) -> Vec<P> {
        self.iter().map(T::to_proto).collect()
    }
}

impl<P, T: Proto<P>> Proto<Vec<P>> for Arc<[T]> {
    fn from_proto(items: Vec<P>) -> Result<Self, BadField> {
        items.into_iter().map(T::from_proto).collect()
    }

    fn to_proto(&self) -> Vec<P> {
        self.iter().map(T::to_proto).collect()
    }
}

impl<P, T: Proto<P>> Proto<Option<P>> for Option<T> {
    fn from_proto(value: Option<P>) -> Result<Self, BadField> {
        value.map(T::from_proto).transpose()
    }

    fn to_proto(&self) -> Option<P> {
        self.as_ref().map(T::to_proto)
    }
}

impl<P, T: Proto<P>> Proto<P> for Arc<T> {
    fn from_proto(value: P) -> Result<Self, BadField> {
        T::from_proto(value).map(Arc::new)
    }

    fn to_proto(&self) -> P {
        T::to_proto(self)
    }
}

/// Protobuf makes every nested message optional, so this is for the places where ours is not.
macro_rules! required {
    ($type:ident = $message:ident) => {
        impl Proto<Option<pb::$message>> for $type {
            fn from_proto(message: Option<pb::$message>) -> Result<Self, BadField> {
                Proto::<pb::$message>::from_proto(message.ok_or_else(|| BadField::new("is missing"))?)
            }

            fn to_proto(&self) -> Option<pb::$message> {
                Some(self.to_proto())
            }
        }
    };
}

/// Pairs a type with the message that has the same fields.
macro_rules! message {
    ($($type:ident = $message:ident { $($field:ident),* $(; $unset:ident: None)? })*) => {$(
        impl Proto<pb::$message> for $type {
            fn from_proto(message: pb::$message) -> Result<Self, BadField> {
                Ok(Self { $($field: field(stringify!($field), message.$field)?),* })
            }

            fn to_proto(&self) -> pb::$message {
                pb::$message { $($field: Proto::to_proto(&self.$field)),* $(, $unset: None)? }
            }
        }
        required!($type = $message);
    )*};
}

message! {
    Basepoints = Basepoints { funding, revocation, payment, delayed_payment, htlc }
    ChannelLimits = ChannelLimits { feerate_sat_vb, htlcs_each_way, dust_sat }
    ChannelParams = ChannelParams { funding, holder_is_funder, holder, counterparty, limits, close_script }
    Commitment = Commitment { number, to_holder_sat, to_counterparty_sat, fee_sat, htlcs; own_fee_sat: None }
    CommitmentSignatures = Signatures { commitment, htlcs }
    CounterpartyCommitment = CounterpartyCommitment { commitment, point }
    Funding = Funding { txid, vout, value_sat }
    HolderCommitment = HolderCommitment { commitment, counterparty_signatures }
    Htlc = Htlc { direction, amount_msat, payment_hash, cltv_expiry }
    Party = Party { keys, to_self_delay }
    Revocation = Revocation { number, secret }
}

/// A declaration travels in its commitment, and is the step's here.
impl Proto<pb::Step> for Step {
    fn from_proto(step: pb::Step) -> Result<Self, BadField> {
        let declared = |commitment: &Option<pb::Commitment>| commitment.as_ref()?.own_fee_sat;
        Ok(Self {
            own_fees: OwnFees {
                holder: step.holder.as_ref().and_then(|ours| declared(&ours.commitment)),
                counterparty: step.counterparty.as_ref().and_then(|theirs| declared(&theirs.commitment)),
            },
            open: field("open", step.open)?,
            holder: field("holder", step.holder)?,
            counterparty: field("counterparty", step.counterparty)?,
            revocation: field("revocation", step.revocation)?,
        })
    }

    fn to_proto(&self) -> pb::Step {
        let declaring = |commitment: &Commitment, own_fee_sat| {
            Some(pb::Commitment { own_fee_sat, ..commitment.to_proto() })
        };
        pb::Step {
            open: self.open.to_proto(),
            holder: self.holder.as_ref().map(|ours| pb::HolderCommitment {
                commitment: declaring(&ours.commitment, self.own_fees.holder),
                counterparty_signatures: ours.counterparty_signatures.to_proto(),
            }),
            counterparty: self.counterparty.as_ref().map(|theirs| pb::CounterpartyCommitment {
                commitment: declaring(&theirs.commitment, self.own_fees.counterparty),
                point: theirs.point.to_proto(),
            }),
            revocation: self.revocation.to_proto(),
        }
    }
}
required!(Step = Step);

//! Between protobuf messages and the channel's own types, for everything that travels both ways.

use std::sync::Arc;

use channel::{
    Announcement, Basepoints, ChannelParams, Commitment, CommitmentSignatures, CounterpartyCommitment,
    Direction, Funding, HolderCommitment, Htlc, Party, PaymentHash, Point, Preimage, Revocation, Secret,
    Signature, Step,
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
same!(bool, u32, u64);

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

/// Pairs a type with the message that has the same fields. Protobuf makes every nested message optional,
/// so the second impl is for the places where ours is not.
macro_rules! message {
    ($($type:ident = $message:ident { $($field:ident),* })*) => {$(
        impl Proto<pb::$message> for $type {
            fn from_proto(message: pb::$message) -> Result<Self, BadField> {
                Ok(Self { $($field: field(stringify!($field), message.$field)?),* })
            }

            fn to_proto(&self) -> pb::$message {
                pb::$message { $($field: Proto::to_proto(&self.$field)),* }
            }
        }

        impl Proto<Option<pb::$message>> for $type {
            fn from_proto(message: Option<pb::$message>) -> Result<Self, BadField> {
                Proto::<pb::$message>::from_proto(message.ok_or_else(|| BadField::new("is missing"))?)
            }

            fn to_proto(&self) -> Option<pb::$message> {
                Some(self.to_proto())
            }
        }
    )*};
}

message! {
    Basepoints = Basepoints { funding, revocation, payment, delayed_payment, htlc }
    ChannelParams = ChannelParams { funding, holder_is_funder, holder, counterparty }
    Commitment = Commitment { number, to_holder_sat, to_counterparty_sat, fee_sat, htlcs }
    CommitmentSignatures = Signatures { commitment, htlcs }
    CounterpartyCommitment = CounterpartyCommitment { commitment, point }
    Funding = Funding { txid, vout, value_sat }
    HolderCommitment = HolderCommitment { commitment, counterparty_signatures }
    Htlc = Htlc { direction, amount_msat, payment_hash, cltv_expiry }
    Party = Party { keys, to_self_delay }
    Revocation = Revocation { number, secret }
    Step = Step { open, holder, counterparty, revocation }
}

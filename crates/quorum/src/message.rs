//! Everything that crosses the wire.
//!
//! Within one wire version a release may only add: a request or an answer with a new number, fields after a
//! message's last if it can do without them, and what [`extensible`](crate::extensible) allows.

mod answers;
mod copies;
mod refusal;
mod requests;
mod updates;

use borsh::{BorshDeserialize, BorshSerialize};
use channel::NodeId;

pub use self::{answers::*, copies::*, refusal::*, requests::*, updates::*};
use crate::{Birth, Epoch, Vector};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Address {
    Replica(u8),
    /// A node's or an operator's connection, numbered by the shell.
    Client(u64),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Message {
    /// Chosen by the asker, and repeated in each answer. A request may get several answers, or none.
    pub id: u64,
    pub head: Head,
    pub body: Body,
}

/// What every message says of its sender.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Head {
    /// `None` from an empty store, or from a client that has yet to learn the birth.
    pub birth: Option<Birth>,
    /// The node whose epoch `writer` is. For a client the shell takes it from the certificate, and an operator has none.
    pub node: Option<NodeId>,
    /// From a node, its epoch. From a replica, the newest that it knows to have been announced.
    pub writer: Option<Epoch>,
    /// A replica ignores a client's.
    pub vector: Vector,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Body {
    Request(Request),
    Answer(Answer),
}

impl Message {
    /// For a shell that turns a request away before the replica sees it.
    pub fn refusal(id: u64, refusal: Refusal) -> Self {
        Self { id, head: Head::default(), body: Body::Answer(Answer::Refused(refusal)) }
    }
}

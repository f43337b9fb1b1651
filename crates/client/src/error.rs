//! How a call fails, sorted by what the caller should do next.

use quorum::Refusal;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Nothing changed. [`Refusal::NoMajority`], [`Refusal::Overloaded`], [`Refusal::DisksFull`],
    /// [`Refusal::OtherBirth`] and [`Refusal::ClusterBehind`] can pass, and the rest do not.
    #[error("{}", writer::Error::Refused(.0.clone()))]
    Refused(Refusal),
    /// It may or may not have taken effect. Send the same request again, and no other step before it.
    #[error("{}", writer::Error::Unknown)]
    Unknown,
    /// The channel is sealed for a close, and will never take another update.
    #[error("{}", writer::Error::Closing)]
    Closing,
    /// Another writer has connected. This one is finished, and its node's state may be stale.
    #[error("{}", writer::Error::Fenced)]
    Fenced,
    /// The client was shut down. As with [`Unknown`](Self::Unknown), the request may have taken effect.
    #[error("the client was shut down")]
    Stopped,
    /// The update is saved, but a replica's signer is faulty, so its answer is withheld.
    #[error("the released secret does not match the commitment's point")]
    WrongSecret,
}

impl Error {
    /// Whether sending the same request again can succeed. Pause briefly first.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Unknown
                | Self::Refused(
                    Refusal::NoMajority
                        | Refusal::Overloaded
                        | Refusal::DisksFull
                        | Refusal::OtherBirth
                        | Refusal::ClusterBehind
                )
        )
    }
}

impl From<writer::Error> for Error {
    fn from(error: writer::Error) -> Self {
        match error {
            writer::Error::Refused(refusal) => Self::Refused(refusal),
            writer::Error::Unknown => Self::Unknown,
            writer::Error::Closing => Self::Closing,
            writer::Error::Fenced => Self::Fenced,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error(transparent)]
    Config(#[from] wire::ConfigError),
    #[error("only the node's bundle may update channels, and this is the {0}'s")]
    NotNode(wire::Member),
    #[error("cannot read the cluster's birth from {path:?}: {cause}")]
    UnreadableBirth { path: std::path::PathBuf, cause: String },
    #[error("cannot start the client's thread: {0}")]
    Thread(#[from] std::io::Error),
    /// `links` says, for each replica that is not connected, why not.
    #[error("cannot connect: {cause}{}", describe(links))]
    Cluster { cause: Error, links: Box<[Option<String>; quorum::REPLICAS]> },
}

fn describe(links: &[Option<String>; quorum::REPLICAS]) -> String {
    let line = |(replica, cause): (usize, &Option<String>)| {
        Some(format!("; replica {replica}: {}", cause.as_ref()?))
    };
    links.iter().enumerate().filter_map(line).collect()
}

//! The writer's four kinds of error, as gRPC statuses.

use client::{Error, Refusal};
use tonic::{Code, Status, metadata::MetadataValue};

use crate::{BadField, pb};

/// The trailer that says what became of a failed call. Codes alone cannot, because gRPC libraries make up
/// the same codes for a lost connection, after which the outcome is unknown.
pub const ERROR_TRAILER: &str = "quorumwatch-error";

pub(crate) fn status(error: Error) -> Status {
    let (kind, code) = match &error {
        Error::Refused(Refusal::Invalid(_) | Refusal::BadRequest(_) | Refusal::OverLimit(_)) => {
            ("refused", Code::InvalidArgument)
        }
        Error::Refused(Refusal::NoMajority | Refusal::OtherBirth) => ("refused", Code::Unavailable),
        Error::Refused(Refusal::Overloaded | Refusal::DisksFull | Refusal::ValuesFull) => {
            ("refused", Code::ResourceExhausted)
        }
        Error::Refused(Refusal::Forbidden) => ("refused", Code::PermissionDenied),
        Error::Unknown => ("unknown", Code::DeadlineExceeded),
        Error::Stopped => ("unknown", Code::Unavailable),
        Error::WrongSecret => ("unknown", Code::Internal),
        Error::Closing => ("closing", Code::FailedPrecondition),
        Error::Fenced => ("fenced", Code::Aborted),
    };
    with_trailer(Status::new(code, error.to_string()), kind)
}

/// A refusal by one of the gateway's own limits.
pub(crate) fn busy(cause: &str) -> Status {
    with_trailer(Status::resource_exhausted(format!("refused, and nothing changed: {cause}")), "refused")
}

/// For one item of a batch.
pub(crate) fn failure(status: &Status) -> pb::Failure {
    let kind = status.metadata().get(ERROR_TRAILER).and_then(|kind| kind.to_str().ok()).unwrap_or("unknown");
    pb::Failure { kind: kind.to_owned(), code: status.code().into(), message: status.message().to_owned() }
}

fn with_trailer(mut status: Status, kind: &'static str) -> Status {
    status.metadata_mut().insert(ERROR_TRAILER, MetadataValue::from_static(kind));
    status
}

impl From<BadField> for Status {
    fn from(bad: BadField) -> Self {
        refused(Refusal::BadRequest(bad.to_string()))
    }
}

pub(crate) fn refused(refusal: Refusal) -> Status {
    status(Error::Refused(refusal))
}

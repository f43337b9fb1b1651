//! The writer's four kinds of error, as gRPC statuses.

use client::{Error, Refusal};
use tonic::{Code, Status, metadata::MetadataValue};

use crate::{BadField, causes, metrics, pb, resending::ticket_of, tickets::StaleTicket};

/// The trailer that says what became of a failed call. Codes alone cannot, because gRPC libraries make up
/// the same codes for a lost connection, after which the outcome is unknown.
pub const ERROR_TRAILER: &str = "quorumwatch-error";
/// The trailer of a refusal that names its [`pb::Cause`].
pub const CAUSE_TRAILER: &str = "quorumwatch-cause";
/// The trailer with the newest ticket, in decimal, for a step whose own was void.
pub const TICKET_TRAILER: &str = "quorumwatch-ticket";

/// Every failure passes through here once, and is counted.
pub(crate) fn status(error: Error) -> Status {
    let (kind, code) = match &error {
        Error::Refused(
            Refusal::Invalid(_) | Refusal::BadRequest(_) | Refusal::BadClosing(_) | Refusal::OverLimit(_),
        ) => ("refused", Code::InvalidArgument),
        Error::Refused(Refusal::NoMajority | Refusal::OtherBirth | Refusal::ClusterBehind) => {
            ("refused", Code::Unavailable)
        }
        Error::Refused(
            Refusal::Overloaded | Refusal::DisksFull | Refusal::ValuesFull | Refusal::Forward(_),
        ) => ("refused", Code::ResourceExhausted),
        Error::Refused(Refusal::Forbidden | Refusal::NodeRemoved) => ("refused", Code::PermissionDenied),
        Error::Unknown => ("unknown", Code::DeadlineExceeded),
        Error::Stopped => ("unknown", Code::Unavailable),
        Error::WrongSecret => ("unknown", Code::Internal),
        Error::Closing => ("closing", Code::FailedPrecondition),
        Error::Fenced => ("fenced", Code::Aborted),
    };
    let status = with_trailer(Status::new(code, error.to_string()), ERROR_TRAILER, kind);
    metrics::count_failure(kind);
    let Error::Refused(refusal) = &error else { return status };
    let cause = causes::of(refusal);
    metrics::count_refusal(cause);
    with_trailer(status, CAUSE_TRAILER, cause.as_str_name())
}

/// It counts as fenced, since the node must stop, and a step that it resends may be saved.
pub(crate) fn removed() -> Status {
    let fenced = status(Error::Fenced);
    Status::with_metadata(fenced.code(), Refusal::NodeRemoved.to_string(), fenced.metadata().clone())
}

/// A refusal by one of the gateway's own limits.
pub(crate) fn busy(cause: &str) -> Status {
    let overloaded = refused(Refusal::Overloaded);
    Status::with_metadata(
        overloaded.code(),
        format!("refused, and nothing changed: {cause}"),
        overloaded.metadata().clone(),
    )
}

/// The refusal for a request that never reached its handler, because gRPC's library could not decode it.
pub(crate) fn of_decoding(answer: &hyper::HeaderMap) -> Option<Status> {
    let failure = Status::from_header_map(answer).filter(|_| !answer.contains_key(ERROR_TRAILER))?;
    (failure.code() == Code::Internal).then(|| refused(Refusal::BadRequest(failure.message().to_owned())))
}

/// For one item of a batch.
pub(crate) fn failure(status: &Status) -> pb::Failure {
    let trailer = |name| status.metadata().get(name).and_then(|value| value.to_str().ok());
    pb::Failure {
        kind: trailer(ERROR_TRAILER).unwrap_or("unknown").to_owned(),
        code: status.code().into(),
        message: status.message().to_owned(),
        cause: trailer(CAUSE_TRAILER).and_then(pb::Cause::from_str_name).unwrap_or_default().into(),
        ticket: ticket_of(status).unwrap_or_default(),
    }
}

fn with_trailer(mut status: Status, name: &'static str, value: &'static str) -> Status {
    status.metadata_mut().insert(name, MetadataValue::from_static(value));
    status
}

/// Callers send the step again at once, so it does not count as a failure.
impl From<StaleTicket> for Status {
    fn from(StaleTicket(newest): StaleTicket) -> Self {
        let mut status = Status::unavailable(
            "refused, and nothing changed: the step's ticket is missing or void, so send it again with this refusal's",
        );
        status.metadata_mut().insert(TICKET_TRAILER, newest.into());
        metrics::count_refusal(pb::Cause::StaleTicket);
        let status = with_trailer(status, ERROR_TRAILER, "refused");
        with_trailer(status, CAUSE_TRAILER, pb::Cause::StaleTicket.as_str_name())
    }
}

impl From<BadField> for Status {
    fn from(bad: BadField) -> Self {
        refused(Refusal::BadRequest(bad.to_string()))
    }
}

pub(crate) fn refused(refusal: Refusal) -> Status {
    status(Error::Refused(refusal))
}

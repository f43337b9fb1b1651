//! A refusal's cause, as a name that a program can act on.

use client::{Invalid, OverLimit, Refusal, SignError, Undefended};

use crate::pb::Cause;

pub(crate) fn of(refusal: &Refusal) -> Cause {
    match refusal {
        Refusal::Invalid(invalid) => of_invalid(invalid),
        Refusal::OverLimit(limit) => of_limit(limit),
        Refusal::BadClosing(terms) => of_closing(terms),
        Refusal::Forward(Undefended::FeeWallet { .. }) => Cause::ForwardFeeWallet,
        // A node knows only the causes of its own release, and must see this one as a forward's.
        Refusal::Forward(Undefended::ChainUnknown | Undefended::Expired) => Cause::ForwardChainUnknown,
        Refusal::Forward(Undefended::IncomingClosed) => Cause::ForwardIncomingClosed,
        Refusal::Forward(Undefended::IncomingPadded) => Cause::ForwardIncomingPadded,
        Refusal::Forward(Undefended::OnwardPadded) => Cause::ForwardOnwardPadded,
        Refusal::Forward(Undefended::ChannelFull) => Cause::ForwardChannelFull,
        Refusal::NoMajority => Cause::NoMajority,
        Refusal::Overloaded => Cause::Overloaded,
        Refusal::Forbidden | Refusal::NodeRemoved => Cause::Forbidden,
        Refusal::BadRequest(_) => Cause::BadRequest,
        Refusal::OtherBirth => Cause::OtherBirth,
        Refusal::DisksFull => Cause::DisksFull,
        Refusal::ValuesFull => Cause::ValuesFull,
        Refusal::ClusterBehind => Cause::ClusterBehind,
    }
}

fn of_invalid(invalid: &Invalid) -> Cause {
    match invalid {
        Invalid::UnknownChannel => Cause::UnknownChannel,
        Invalid::AlreadyOpen => Cause::AlreadyOpen,
        Invalid::OutOfOrder => Cause::OutOfOrder,
        Invalid::UnknownPaymentHash => Cause::UnknownPaymentHash,
        Invalid::EmptyStep => Cause::EmptyStep,
        Invalid::FundingTooLarge => Cause::FundingTooLarge,
        Invalid::NoDelay => Cause::NoDelay,
        Invalid::ForeignBasepoints => Cause::ForeignBasepoints,
        Invalid::BadPoint => Cause::BadPoint,
        Invalid::HolderNumber { .. } => Cause::HolderNumber,
        Invalid::CounterpartyNumber { .. } => Cause::CounterpartyNumber,
        Invalid::PointChanged => Cause::PointChanged,
        Invalid::TooManyVersions => Cause::TooManyVersions,
        Invalid::TooManyHtlcs => Cause::TooManyHtlcs,
        Invalid::ExpiryNotAHeight => Cause::ExpiryNotAHeight,
        Invalid::Dust => Cause::Dust,
        Invalid::ValueNotConserved => Cause::ValueNotConserved,
        Invalid::SignatureCount => Cause::SignatureCount,
        Invalid::BadCommitmentSignature => Cause::BadCommitmentSignature,
        Invalid::BadHtlcSignature { .. } => Cause::BadHtlcSignature,
        Invalid::NotRevoked { .. } => Cause::NotRevoked,
        Invalid::UnknownCommitment => Cause::UnknownCommitment,
        Invalid::RevokesNewest => Cause::RevokesNewest,
        Invalid::SecretOffChain => Cause::SecretOffChain,
        Invalid::SecretOffPoint => Cause::SecretOffPoint,
        Invalid::NothingToSign => Cause::NothingToSign,
        Invalid::CloseScriptTooLong => Cause::BadRequest,
    }
}

fn of_limit(limit: &OverLimit) -> Cause {
    match limit {
        OverLimit::DelayTooShort { .. } => Cause::DelayTooShort,
        OverLimit::DelayTooLong { .. } => Cause::DelayTooLong,
        OverLimit::Fee { .. } => Cause::FeeOverLimit,
        OverLimit::Slots { .. } => Cause::SlotsOverLimit,
        OverLimit::LimitsTooHigh { .. } => Cause::LimitsTooHigh,
        OverLimit::DustLimitTooHigh { .. } => Cause::DustLimitTooHigh,
        OverLimit::PastHtlcs { .. } => Cause::TooManyPastHtlcs,
        OverLimit::UnfundedChannels { .. } => Cause::TooManyUnfundedChannels,
        OverLimit::Misfunded => Cause::Misfunded,
    }
}

fn of_closing(terms: &SignError) -> Cause {
    match terms {
        SignError::PendingHtlcs => Cause::ClosingPendingHtlcs,
        SignError::WrongDestination => Cause::ClosingWrongDestination,
        SignError::Overspends => Cause::ClosingOverspends,
        SignError::Underpays => Cause::ClosingUnderpays,
        SignError::FeeTooHigh { .. } => Cause::ClosingFeeTooHigh,
        SignError::NoHolderCommitment => Cause::ClosingNoHolderCommitment,
        SignError::Invalid(invalid) => of_invalid(invalid),
        // Terms are judged before there is any certificate.
        SignError::NoMajority | SignError::ForgedVote | SignError::OtherState => Cause::Unspecified,
    }
}

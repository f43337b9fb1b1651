//! The one encoding of everything that is hashed, whatever its shape in memory.
//!
//! Digests link a channel's updates, and a freeze's certificate covers the digest of a whole state. So a value
//! that a release could hold must encode to the same bytes for ever, and no list below may change.
//!
//! There is room to grow, because each part of a step and of a state starts with a byte that has unused values:
//!
//! | to add | use |
//! | --- | --- |
//! | a channel type, or further fundings | 2 and up in the byte of `holder_is_funder`, followed by the new fields |
//! | another kind of commitment or step | 2 and up in the byte that says whether that part is present |
//!
//! A release that does not know the value refuses it.

use crate::{
    Basepoints, ChannelParams, ChannelState, Commitment, CommitmentSignatures, CounterpartyCommitment,
    Funding, HistoryRow, HolderCommitment, Htlc, Party, Revocation, Step, Update, state::share_htlcs,
};

/// Encodes a struct as these fields, in this order. It does not compile once the struct gains a field.
#[macro_export]
macro_rules! fixed_encoding {
    ($name:ty { $($field:ident),+ } $(then $finish:path)?) => {
        impl borsh::BorshSerialize for $name {
            #[inline]
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                let Self { $($field),+ } = self;
                $(borsh::BorshSerialize::serialize($field, writer)?;)+
                Ok(())
            }
        }

        impl borsh::BorshDeserialize for $name {
            #[inline]
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                let value = Self { $($field: borsh::BorshDeserialize::deserialize_reader(reader)?),+ };
                $(let value = $finish(value);)?
                Ok(value)
            }
        }
    };
}

fixed_encoding!(Update { channel, seq, previous, step });
fixed_encoding!(Step { open, holder, counterparty, revocation } then sharing_step_htlcs);
fixed_encoding!(
    ChannelState { id, seq, digest, previous, params, holder, counterparty, revocations } then sharing_htlcs
);

fixed_encoding!(ChannelParams { funding, holder_is_funder, holder, counterparty });
fixed_encoding!(Funding { txid, vout, value_sat });
fixed_encoding!(Party { keys, to_self_delay });
fixed_encoding!(Basepoints { funding, revocation, payment, delayed_payment, htlc });

fixed_encoding!(HolderCommitment { commitment, counterparty_signatures });
fixed_encoding!(CounterpartyCommitment { commitment, point });
fixed_encoding!(Commitment { number, to_holder_sat, to_counterparty_sat, fee_sat, htlcs });
fixed_encoding!(CommitmentSignatures { commitment, htlcs });
fixed_encoding!(Htlc { direction, amount_msat, payment_hash, cltv_expiry });
fixed_encoding!(Revocation { number, secret });

fixed_encoding!(HistoryRow { number, seq, htlcs });

fn sharing_htlcs(mut state: ChannelState) -> ChannelState {
    share_htlcs(state.holder.as_deref(), state.counterparty.last_mut());
    state
}

/// Nobody else holds the commitments yet, so this copies nothing.
fn sharing_step_htlcs(mut step: Step) -> Step {
    share_htlcs(step.holder.as_deref(), step.counterparty.as_mut());
    step
}

//! The blocks that the defence of a received HTLC takes. Admission asks for what the claims will spend.

/// The node gets this long to resolve an HTLC that is due as it arrives. One would not do: a payer can keep some HTLC
/// pending until a block comes.
pub const GRACE_BLOCKS: u32 = 2;
/// One block for the commitment, and one for the claim by preimage.
pub const CLAIM_BLOCKS: u32 = 2;
/// A payment with fewer left is declined. One is for a block that the writer has yet to hear of.
pub const LEAST_BLOCKS_TO_SETTLE: u32 = 1 + GRACE_BLOCKS + CLAIM_BLOCKS;

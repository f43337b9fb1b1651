//! What each claim pays and what the fee wallet grants it, as pure functions of the market, the height and the claims.

pub(crate) mod bidding;
pub(crate) mod bids;
pub(crate) mod block_rates;
pub(crate) mod charges;
pub(crate) mod distant;
pub(crate) mod exposure;
pub(crate) mod grants;
pub(crate) mod holdings;
pub(crate) mod ledger;
pub(crate) mod market;
pub(crate) mod obligations;
pub(crate) mod own_payments;
pub(crate) mod price;
pub(crate) mod promise;
pub(crate) mod rehearsal;
pub(crate) mod unseen;

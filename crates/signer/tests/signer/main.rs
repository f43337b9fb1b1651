//! Five signers and a real counterparty, with every rule of a channel tried from both sides.

mod certificates;
mod closes;
mod compatibility;
mod fixture;
mod hostile;
mod locks;
mod onchain;
mod refusals;
mod sequences;
mod shortcuts;

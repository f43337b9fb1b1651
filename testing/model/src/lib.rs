//! An exhaustive model check of one channel on five replicas: updates, rival writers, freezing and rejoin.
//!
//! The model mirrors the rules of `quorumwatch-consensus` on values of a byte each. It keeps no messages.
//! Instead any request ever made may reach any replica at any time, any number of times, and an asker
//! may act on any three answers however old. That covers loss, delay, repeats, pauses and partitions.

pub mod acceptor;
mod bounds;
mod damage;
mod disks;
mod doubts;
mod exclusion;
mod flags;
mod flushes;
mod freezing;
mod lone_tails;
mod looking;
mod lost_values;
mod marks;
mod moves;
mod nodes;
mod orphans;
mod outcomes;
mod preimages;
mod proof_wait;
mod proofs;
mod properties;
mod pruning;
mod rebuilds;
pub mod record;
mod rejoining;
mod resumptions;
mod rules;
mod search;
mod shares;
mod stale_offers;
mod state;
mod steps;
mod stranded;
mod tickets;
mod values;
mod vouchers;
mod witnesses;
mod writing;

pub use bounds::{Bounds, Focus};
pub use damage::{DamageRule, explore_damage};
pub use doubts::{DoubtRule, explore_doubts};
pub use flags::{FlagRule, explore_flags};
pub use flushes::{FlushRule, explore_flushes};
pub use lone_tails::{TailRule, explore_lone_tails};
pub use lost_values::{LostValueRule, explore_lost_values};
pub use marks::{MarkRule, explore_marks};
pub use moves::{MoveRule, MoveScene, explore_moves};
pub use nodes::{NodeRule, ShutOut, explore_nodes};
pub use orphans::{OrphanRule, explore_orphans};
pub use outcomes::{OutcomeRule, explore_outcomes};
pub use preimages::{PreimageRule, explore_preimages};
pub use proof_wait::{WaitRule, explore_proof_wait};
pub use proofs::{ProofRule, explore_proofs};
pub use properties::Property;
pub use rebuilds::{RebuildRule, explore_rebuilds};
pub use resumptions::{ResumptionRule, explore_resumptions};
pub use rules::{Rule, Rules};
pub use search::{Outcome, Violation, explore};
pub use shares::{ShareRule, explore_shares};
pub use stale_offers::{OfferRule, explore_stale_offers};
pub use stranded::{StrandedRule, explore_stranded};
pub use tickets::{TicketRule, explore_tickets};
pub use values::{ValueRule, explore_values};
pub use vouchers::{BadVoters, VoucherRule, explore_vouchers};
pub use witnesses::{WitnessRule, explore_witnesses};

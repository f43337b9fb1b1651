# A yes from `may_forward` got that very forward refused

- State: fixed
- Harm: wrong answer
- Found by: a tester of the clients
- Test: `a_granted_forward_is_charged_once_and_never_refused` in `crates/claims/tests/chain/books.rs`

**How it showed.** 24 forwards were granted, and their step was refused for the fee wallet. Without asking, it was saved.

**Cause.** The step was judged again, and charged on top of its own booking.

**Fix.** The writer remembers each granted HTLC for a minute, and keeps its cost booked. A step takes the grant over, and is not judged for it (`writer/src/forwards/grants.rs`).

**Cost.** A forward that is granted and never made holds its room for that minute, where it did for 2 s.

# A split into hundreds of even pieces could not pay its premium, and every replica blamed its Bitcoin node

- State: fixed
- Harm: wrong answer
- Found by: a tester
- Test: `a_split_into_many_even_pieces_can_pay_its_premium` in `crates/claims/tests/chain/splits.rs`

**How it showed.** With 400 channels of three HTLCs at 30 sat/vB, all five replicas said that a claim cannot be sent, and the split missed three blocks.

**Cause.** Its budget was twice its fee, and its change only that fee and one piece.

**Fix.** The pieces leave the whole budget, and no split has a budget beyond its change.

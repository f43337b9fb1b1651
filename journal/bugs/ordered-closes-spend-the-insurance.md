# Ordered closes spent what admitted HTLCs needed at the insured rate, in a wallet that was too small for both

- State: fixed
- Harm: money
- Found by: an independent tester of admission
- Test: `promised_closes_leave_a_small_wallet_what_its_htlcs_are_insured_with` in `crates/claims/tests/chain/insured.rs`

**How it showed.** A wallet under the recommended size admitted HTLCs to its limit. Forty idle channels were then closed at half the insured rate, and fees rose to that rate. In 2 of 15 such sieges HTLCs were lost, once 3,488,503 sat.

**Cause.** Admission leaves the promised closes at most two thirds of the wallet. The closes left the HTLCs only their cost at 50 sat/vB, or at the going rate and a quarter. The splits for them were paid before any reservation, and one made 30 coins that were each worth 660 sat.

**Tried.** Leaving the cost at the insured rate [made 52 of 100 promised closes late](../insured-rate.md), beside HTLCs that nobody had admitted. The replicas cannot tell those from admitted ones.

**Fix.** The closes, their splits and their loan leave the HTLCs' insured need, [as far as admission had room for it](../insured-rate.md#closes-leave-what-was-insured) (`Engine::insure`). So the promised closes keep exactly the part that admission kept for them.

**Cost.** In a wallet that is too small for both, closes wait for a top-up sooner.

# One ledger of the fee wallet

## The problem

Five open bugs lost HTLCs with a short fee wallet, and each mend had brought in the next. Coins were dealt only among the claims that were pending, so nothing was held back for an HTLC that had no claim yet. Admission, `status` and the plan each had a cost formula of their own.

## The decision

Every HTLC of ours has a reservation, and everything else has only the surplus. The code is in `crates/claims/src/plan/`.

# One ledger of the fee wallet

## The problem

Five open bugs lost HTLCs with a short fee wallet, and each mend had brought in the next. Coins were dealt only among the claims that were pending,
so nothing was held back for an HTLC that had no claim yet. Admission, `status` and the plan each had a cost formula of their own.

## The decision

Every HTLC of ours has a reservation, and everything else has only the surplus. The ledger is a pure function of confirmed data, and is never stored.
One cost function, `quorum::Prices`, serves the plan, admission, withdrawals and `status`. The code is in `crates/claims/src/plan/`.

The other option was one more rule in the old ranking for each bug. That is how the five had come about, so it was not tried again.

## Against the optimum

`optimum.rs` in the chain tests plays random scenes with flat fees and a short wallet on the real engine. It divides what was won by the exact optimum, and judges the mean.

| policy | mean |
| --- | --- |
| Whole reservations at 1.25 times the going rate, greedily by value over cost | 81% |
| The bare cost first, and each margin by its merit | 87% |
| A stuck claim also gives up its coins | 96.5% |

The last step also changed the judge, which now adds the fee of two inputs to the wallet, since it has three coins and the optimum pays for one. The two changes were not measured apart.
The worst of the 39 scenes keeps 61%.

## What the sieges and a review found

A siege with a short wallet checks that no transaction spends another obligation's reservation.

| find | outcome |
| --- | --- |
| A transaction holds up the change of its coins, so a pinned claim locked reservations that it never spent | [Fixed](bugs/stuck-claim-holds-reserved-coin.md). [A pin on every coin](bugs/pins-hold-every-coin.md), which 3 of 1,500 sieges met, took [a rule of its own](held-change.md) |
| A forward had no reservation once the onward peer had closed: 2 of 10 HTLCs were won | [Fixed](bugs/peers-close-frees-reservation.md) |
| In a dip of fees, idle closes spent the cover that admission had relied on: 0 of 20 were won | They now leave what the HTLCs cost at 50 sat/vB |

So reserving satoshis is not enough. We had guessed that coins would need no rule of their own.

## Admission

- A forward must leave room for the promised closes. Taken whole, that room would stop every forward on a wallet below the recommended size, so it is at most four fifths of the wallet.
- A channel with over 50 HTLCs must leave a quarter of its share free, so that one payer cannot use up the others' room.
- The need is a running sum. A new writer used to wait for a walk over all channels, and [refused forwards meanwhile](bugs/restart-refuses-forwards.md).

## What failed

- A reserve sized by its sum alone gave 3,000 channels 1,760 coins, which is less than a block of closes. With blocks 1.3 s apart, 114 closes were late. Each promised close now has a coin, up to two blocks' worth.
- Dealing coins by deadline alone lost HTLCs to closes that were due sooner and had none.
- One transaction for each reserved rate split the batches. A batch now pools its HTLCs' reservations.
- Taking a claim as pinned just because it had waited made idle closes climb.

## What is left

The crate's parts now import each other in one order, but they still share the engine's state and methods, and the crate has grown by a tenth. `plan/` is pure, while the ranking in `broadcaster/plan.rs` edits the pending claims in place.
Each replica still has a share of the coins, where one sender for all would be simpler.

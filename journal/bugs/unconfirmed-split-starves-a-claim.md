# A fee wallet's only coin can stay in a split that never confirms, while a claim waits for coins

- State: seen
- Harm: money
- Found by: the simulator
- Test: none yet. It takes `quorumwatch-sim --replay 2353` at commit 93540b58

**How it showed.** In one of 7,000 storms, as "a buried channel is pruned". The fee wallet is one lump sum, and the Bitcoin nodes give no estimates.

- A transaction that spends one coin, by its timing the wallet's first split, is sent at 0.2 s and replaced at 0.5 s. The replacement is sent again at 1.2 and 5.9 s, and accepted each time. The trace shows no block that confirms it, and no higher bid.
- The channel is frozen for an HTLC's deadline at 8.7 s. Its commitment confirms at height 307, and a sweep at 458.
- Replicas 1 to 4 say that a claim has missed its deadline. Replica 3 says 270 times that a claim waits for 275,000 sat of fee coins. The channel is not pruned by height 495,938.

**Not known.** The cause, and whether anything was lost: the judge of the coins passed just before. The suspects are a split whose bid never rises, or a simulated miner that never takes it. Replica 3 never restarted.

**By reading, untested.** No node has estimates or block statistics, so only a climb can find the going rate. `split_for_claims` leaves a calm split as it is if its pieces provide for the waiting claims, and only a rushed one climbs.

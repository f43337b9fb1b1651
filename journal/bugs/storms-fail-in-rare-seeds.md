# Rare storms and a siege broke rules of the simulator

- State: fixed
- Harm: wrong answer
- Found by: the simulator, in about 1 of 7,500 storms and 1 of 4,000 sieges
- Test: `dividing_a_batch_does_not_give_its_budget_back` in `crates/claims/tests/chain/pins.rs`, and those of the files below

Each is traced. Five were [the judge's fault](judge-miscounts-bad-disks.md), one gave [a false refusal](removed-nodes-step-is-called-refused.md), and three were faults of the claims, each with a file of its own. The siege [spent a cheat's budget twice](divided-penalty-spends-its-budget-twice.md).

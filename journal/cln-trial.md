# An operator's week with Core Lightning, repeated

A tester who had just reviewed and mended [one mode of the connector](cln-without-cluster.md) repeated the trial of 0.6.0 at 07710c2e, with the manual's commands. So the tester knew the code, and did not come to the manual fresh.
The chain was simulated, with the tests' plugin in place of `bcli`. Peers were stock nodes in developer mode, with mainnet's delays. There was no systemd.

| what was done | what came of it |
| --- | --- |
| Guarding a live 26.06.12, then `check` and an upgrade to 26.12.1 | Forwards, `xpay`, BOLT 12 and an acceptor plugin worked. A channel of 200,000 sat was refused with the least amount, which then passed. |
| A start without the lines, and one with a low `cltv-delta` | Both were refused, and no channel closed. |
| Prometheus with the shipped alerts | A declined forward fired after 41 s, a hung node after 57 s, a lost majority after 73 s, and a cheat within seconds. |
| A spike to 150 sat/vB | No channel closed, and forwards went on. Our rate stopped at 68 sat/vB, and a refused `fundchannel` named 84. |
| Closes in that spike | A cooperative one paid its fresh address once fees fell. Another was forced by `close`'s timeout, since its funder could not pay. A cheat was punished in the next block. |
| The books | For all four closes, `ledger` accounted to the satoshi for the node's last balance, or after the cheat for the whole channel. It also matched the fee wallet. `bkpr` had neither their fees nor where they paid. |
| A move with `takeover`, and `leave` | The old host refused to start. After `leave` a stock node went on with its old channel. |
| An added node of a pool, on PostgreSQL with a standby | A host drained in 3 s, during only 9 payments, of which none failed. The standby forwarded 7.0 s after a kill. |
| `recover` from an old database | Both balances were swept at their newest state. `--without-cluster` was refused there. |

## What the manual had wrong

- `quorumwatch-channels` lists unguarded channels too, so waiting until it lists none would never end.
- After `leave`, a remaining `quorumwatch-metrics` stopped the stock node, and `QuorumwatchNodeCutOff` paged.
- A closed channel loses its short id and peer, and the ledger has neither. Books must be matched by the funding outpoint.
- A refusal's cause is followed by many lines of noise, and the page did not say what to look for.

## The live scenes at that commit

All 61 passed on 26.12.1. On 26.06.12, 59 passed, one is [an expected failure](bugs/cln-26-06-loses-the-request-to-close.md), and the upgrade from 0.6.0 does not apply.
In 100 kills of a router on PostgreSQL, the standby forwarded after 6.6 to 8.9 s. No channel closed, and the books were exact after 4,506 payments.

Not run: the upgrade from 0.6.0 by hand, `--no-standby` during an outage, a lagging database replica, and any peer but Core Lightning and LDK.

# Settings: three replicas name the sweep address, or the fee wallet takes the money

## Problem

One replica restarted with another sweep address took its turn at the penalties, and paid 10 to 24% of them there. `status` said
that all was well.

## Options

| option | why not |
| --- | --- |
| Refuse links between replicas that differ | One typo costs a failure's worth of tolerance. A 2/2/1 split stops penalties with all five up. No rolling change is possible. |
| Store the address at the first start, and refuse another | A new or wiped disk has none to compare with, and a change needs a procedure of its own. |
| A replica that differs sends nothing | With two down, the other two cannot tell which address has the majority, and the penalty waits. |
| **Every replica pays what three name, and with no such address the fee wallet** | Chosen. |

The fee wallet is the one destination that needs no agreement, because it derives from the seed. So a penalty never waits for
settings. Cooperative closes and withdrawals do wait, since nothing is at risk. The vote also gives a deliberate change for free: the new
address is in force once the third replica has restarted with it. In a run of 50 cheats beside one dissenter, all 499,884,050 sat
reached the majority's address.

Settings travel in the handshake. In pings they could come after the answers to a majority's read, and a replica that had just
reconnected would pay the fee wallet for no reason. Only the dialler's connection counts, because those come one after another,
and an earlier run's greeting cannot overtake a later one's.

The network is the exception, and does refuse the link: a peer's height is believed, and another chain's would make every HTLC seem due.
The seed needed nothing, since its hash is in the name that a dialler asks for. Addresses of replicas are not compared, so they can change.

# Where a cooperative close pays

## The problem

Every close paid the one sweep address. A week's trial as a routing operator on Core Lightning showed what that costs:

- Every peer saw the same address, and `close_to` was refused.
- After the address was changed as documented, two cooperative closes were forced, one within 3.5 s. The peers held the old one as our upfront shutdown script.
- Between two of our nodes both outputs had one script, and [the close was forced](bugs/cln-two-nodes-close-is-forced.md).
- The connector named the address in the hook `openchannel`. `lightningd` frees that answer before it asks the next plugin, so with a channel acceptor any peer's opening ended the node with `FATAL SIGNAL 6`.
- `lightningd` forgets a funder's `close_to` if the peer lacks `option_upfront_shutdown_script`, so we could not fund such a peer. That is Eclair's default.

## The rule

`ChannelParams` has a `close_script`, behind a tag, so the bytes and digests of older channels are unchanged, and the static backup carries it. A signer pays it only if the cluster file's `close_script_nodes` lists the channel's node. Forced closes and claims are batched, and still pay the sweep address.

| where to judge the list | verdict |
| --- | --- |
| In the writer's admission, beside the limits | A thief brings their own writer. |
| In the replicas, at the opening | This was the first plan. But validity is timeless: a replica deletes a tail that is not valid, so one with another list could delete a saved opening. |
| In the signer, at the close | Chosen. Striking a node off also takes effect at once for the channels that a thief has opened. The price is that its honest channels with another script can then only be forced. |
| Descriptors in the replicas | A stolen bundle could then redirect nothing. But it can already pay any balance away, so this waits for a payment policy. |

Judging at the close also lets a script count that was named before its node was listed. That wins a thief nothing: an opening needs the writer's place, from which the balance can be paid away, and no later step changes the script.

Each node is voted on by itself. With one vote on the whole list, a rolling change with one replica away would leave no majority, and force the closes of nodes that the change did not concern.

The rule reads one state and one setting, and orders nothing, so it has no model. `testing/mutants/close_scripts.toml` weakens each of its parts.

## The connector

The tap on `openingd` now also has the socket to `lightningd`. It writes our script into the plugins' consent, and sets the byte that makes a funder keep `close_to`. A funder's address still comes from the hook `rpc_command`, because `lightningd` stores its own copy and not the daemon's.

The script is recorded even when it is the sweep address. An operator can then list the node years later, before changing that address.

A descriptor's index is a row in the node's datastore, so a standby has it. A negotiation only borrows an index, or peers could use up a wallet's gap limit with offers. The channels' own scripts cover a crash before the row is written. `miniscript` panics at a hardened wildcard, so that is refused at the start.

Two ends on one script were first declined at the opening, so that nobody would meet the forced close months later. But 0.6.0 opened such channels, and the only way round was to loosen `close_script_nodes`.
A trial showed that `setchannel` with `ignorefeelimits` makes that close cooperative at any time, also on a channel from 0.6.0. So the opening loses nothing for good, and it is admitted with a warning. The connector does not set that itself, since any peer can name our script.

## Peers and short ids

`channel list` needs them while the node is down, so the cluster has to hold them. The parameters are fixed before a short id exists, and only the node may read its values. So they are a fact, `Label`, of which the highest revision is kept. It is in no summary, so replicas never repair it and it cannot disturb them. A list merges three copies, and each start of the node sends one that is missing.

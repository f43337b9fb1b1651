# A replay in place of a list of Core Lightning's versions

## The problem

The connector ran only with 26.12.1, since the messages between the daemons are internal. The same source rebuilt as 26.12.2 stopped with `bad version`, which was our own refusal. Core Lightning tagged 17 releases in 2026, so each urgent fix would have waited for one of ours.

Comparing their tables showed five that touch what we read:

| release | change |
| --- | --- |
| 26.04 | `channeld_init` gains two rates. |
| 26.06.7 | It gains five bytes before the HTLCs. |
| 26.06.8 | It gains eight more. |
| 26.06.10 | The peer's commitment is stored before it is signed, which no table shows. |
| 26.12 | It gains `funding_tx_index`, and the reply to an offer gains a byte. |

So a range of versions is unsafe, and so is comparing tables.

## The decision

A *profile* is a recording of one `channeld`'s three sockets, with the four lengths that differ between releases. The signer plays it to the installed daemon before it answers `hsmd_init`, and so before the database is migrated. Its 130 messages take about 80 ms. On real builds:

| daemon | outcome |
| --- | --- |
| 26.12.1 | It passed 100 times in 100, on busy cores. |
| 26.12, and 26.06.10 | Each passed the recording of its line's later release. |
| 26.06.12 | It passed its own, and every live scene passed on it. |
| 26.06.9, built as 26.06.13 | It was refused before message 16, where it asks for a signature out of turn. |

- **A replay must not depend on speed,** or a busy host would refuse to start. The recorder lets one message in at a time, after 100 ms of silence. The player waits until `/proc` shows the daemon asleep, which also catches a message that is sent too early.
- **The first two recordings differed,** because `announcement_signatures` came at another moment. The recorder drops it.
- **A wrong layout was accepted,** because the rest of the message happened to fit. The flags of the states must now be 0 or 1.
- **Any daemon passes its own recording,** so an operator's profile would have admitted the very change of order that the replay is for. Its kinds of messages must therefore come in a shipped profile's order.
- **The replay sees neither `lightningd` nor `onchaind`.** Only the two lines that were read are admitted.
- **The link to the daemons went stale** when an upgrade went into another folder. They are found from the parent's executable. Having `--version` renew the link was the other choice, but merely trying a new `lightningd` would then have changed the daemons of the running one.

# Unreleased work

Release 0.5.0 is `bf772295`. Work that went on from there never passed CI, and is kept in the history as the one commit `53f42b5b`, whose changes the merge after it leaves out. Its single commits are lost.

It holds speed work on updates, lists, idle replicas and LDK's forwards; a Debian package; named operators and revoked certificates; the commands `claims` and `ledger`; a dashboard; limits on a host's rights in etcd; and a script that checks the promises.
`git diff bf772295 53f42b5b` shows it, and its own journal explains it.

Its last check failed two of 17 runs, with late penalties, late closes and stalls on starved machines.

## Its bugs

Each that 0.5.0 has too now has a file of the same name in [bugs/](bugs), which gives its state. These have none:

| bug | why |
| --- | --- |
| `adoption-drops-added-operators`, `ledger-doubts-a-payout-to-the-wallet`, `pool-operator-outlives-revocation`, `rotation-believes-any-copy-of-a-node`, `named-cluster-shares-a-witness` | They are in features that 0.5.0 lacks |
| `lists-need-the-offline-folder` | The same, but for `node list`, whose `--dir` is documented as the offline folder |
| `pool-settled-before-its-first-map` | It is [new-placer-calls-all-silent](bugs/new-placer-calls-all-silent.md) |
| `cln-search-ends-early` | It is [cln-search-ends-before-the-htlc](bugs/cln-search-ends-before-the-htlc.md) |
| `cln-stray-htlc-holds-a-preimage`, `ordered-closes-strip-distant-htlcs`, `peers-closes-strip-distant-htlcs` | That work's own fixes caused them |

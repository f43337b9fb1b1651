# On whole images of three or more replicas of 0.5.0, an adopted peer's proof does not stop the cluster from publishing a revoked commitment

- State: limit
- Harm: revoked state
- Found by: a developer, by reading
- Test: none, since the images run their own program and share no wire version with this one

**How it showed.** Three stand-ins for 0.5.0 dropped the node's [doubt](../ldk-images.md#doubts), and froze the channel on an order. Images from before an upgrade bring that release back.

**Cause.** Release 0.5.0 has [this bug](ldk-adopted-proof-alone-stops-no-cluster.md) on its own, so no mix is less safe than it is.

**No fix in a later release can work.** The three are a majority and need no other program to close. They hold a close only for a secret of a channel whose keys they have, and the node has none. Any other state that it could save is signed by the peer, who may have its secret.
A guarded peer's proof does stop them. So the upgrade locks such images out: destroy them, rotate the certificates and change the Bitcoin nodes' password.

**A second reader** accepts this, by reading. The three can be cut off from every upgraded program and still close for an HTLC. The argument leaves out two things, and neither is a fix.
A newer `close` could refuse to give the order, which spares only ordered closes. And 0.5.0 also holds a close for the receipt of an update that it has dropped, but a node gets one only by breaking the writer's rules, and that channel then takes no update again.

# Revoking one certificate

## The problem

A copied operator's bundle could close any channel, and the only remedy was to rotate the authority: three steps and 42 copied files. Even `status` needed that bundle. A stolen node's bundle could only be met with `node remove`, which ends that node's channels.

## The options

| option | why not |
| --- | --- |
| An operator's decision, stored like `node remove` | The thief is an operator too, and could revoke everyone else |
| An X.509 revocation list | It goes by serial number. Renewal leaves old certificates valid, and nobody kept the serials that earlier releases issued |
| **A series in each certificate** | Chosen |

A certificate states a series, and revokes its member's lower ones. So the new certificate is itself the authority's signed statement, TLS has verified it already, and showing it to a replica is the whole protocol. Certificates of earlier releases have series 0. A gateway compares its callers with its own certificate, and needs no list.

The series is the time of the revocation, or one more than the last. A plain counter would repeat itself when the authority's folder came from an old backup, and then revoke nothing. The list lies beside the store and not in it, since it needs no order.

## A replica that missed it

The first design is in commit 53f42b5b. A replica that learned of a series made one more handshake with each peer. Its price was that a replica which had been away admitted the thief until it reached a peer. I had taken that for harmless, since such a replica has no majority. But one replica is enough to take a close or a `node remove`, and it passes them on once its links are back. The extra handshake also went only in the direction of the dial.

Two rules replaced it:

- Replicas hang up on each other whenever either learns of a revocation, and compare lists as they redial. So a link that is up has carried all that either end knows.
- A replica takes no order that binds the cluster unless it is linked with two peers. The command succeeds only once three have stored the revocation, so one of any three knows.

A replica that has lost its disk needs three peers to rejoin, and learns from them. `attest`, `replace` and the drain of a move are left out of the second rule, since they speak only of the replica that is told, and are needed when few others run.

A revocation closes the caller's link from outside. The first design had each connection wait on a channel, which is polled at every read of an update.

Commit 53f42b5b also had each client tell which authorities it trusted, so that a rotation could refuse to cut a host off. That was left out: it needed `--force` on the offline machine where rotations are made, and saw no standby and no gRPC client.

## Who ordered a close

The cause is a field of the seal's intent, and moves into the tombstone. No decision rests on it. The first order that forced the close is kept, and of two that raced, the one that sorts first. An intent can be a fact, and a fact has 48 bytes, so an operator's name has at most 20.

## A folder that knows less than the replicas

A backup may be older than a revocation, and a thief of the folder can revoke with any series. Either way the true folder issued certificates that the replicas refused.

| option | why not |
| --- | --- |
| A series ends when its authority is retired | Each entry would name its authority, which changes the handshake. It does nothing for an old backup |
| Admit any certificate that was issued after the revocation | A revocation from a machine whose clock is behind would spare the thief's certificate, and report success |
| Bound a series by the clock | A replica with a wrong clock would refuse a true revocation |
| **Learn the replicas' lists before issuing** | Chosen |

The highest series still lets its member in, since a certificate is refused only below the stored one. It only uses up that member's revocations, and a rotation does their job. A replica's list has the format of the folder's, so it can be appended to an offline folder's. The highest series of each member stands: a copy over the folder's list would forget the revocations that no replica has heard of.

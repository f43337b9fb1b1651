# Revoking one certificate

## The problem

A copied operator's bundle could close any channel, and the only remedy was to rotate the authority: three steps and 42 copied files. Even `status` needed that bundle. A rotation was blind, so one that missed three hosts stopped the cluster.

## The options

| option | why not |
| --- | --- |
| An operator's decision, stored like `node remove` | The thief is an operator too, and could revoke everyone else. It also needs a majority, and a thief needs only one replica to order a close |
| An X.509 revocation list | It goes by serial number. Renewal leaves old certificates valid, and nobody kept the serials that earlier releases issued |
| **A series in each certificate** | Chosen |

A certificate states a series, and revokes its member's lower ones. So the new certificate is itself the authority's signed statement, TLS has verified it already, and showing it to a replica is the whole protocol. Certificates of earlier releases have series 0. A gateway compares its callers with its own certificate, and needs no list.

The series is the time of the revocation, or one more than the last. A plain counter would repeat itself when the authority's folder came from an old backup, and then revoke nothing.

Replicas pass the series on in their handshakes, and make an extra one when they learn of a new series. It is kept beside the store and not in it, since it needs no order and no majority. The price is that a replica which was away admits the thief until it has reached one peer that knows.

## The rotation

Clients name their authorities in each handshake, and make an extra one when their files change. The command compares what the replicas have seen with its own files. It cannot see a standby or a gRPC client, and on an offline machine it sees nothing. It then refuses, because the old behaviour is what stopped a cluster.

# With far too little CPU, one of many nodes can wait over a minute while the others are served

- State: seen
- Harm: stops
- Found by: a check of [unreleased work](../unreleased-work.md), which shares this code
- Test: none yet. It takes 100 nodes at 20,000 updates a second, with the five replicas on two cores

**How it showed.** One node saved nothing for 98 s, and another for 57 s. Nothing was lost. With 4.5 cores the longest gap was 4.6 s.

**Cause.** Tokio gives tasks that another thread has woken one turn in 31. Each connection is woken that way every 5 s, and so is each handshake. On a busy reading thread they wait past the 2 s after which the node hangs up.

**Left to try.** Keep handshakes and the look at the certificate files off that thread. Giving such tasks every second turn kept most links, but the cluster then saved far less.

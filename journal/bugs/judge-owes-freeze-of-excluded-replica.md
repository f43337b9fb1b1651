# The simulator asked a freeze of three replicas of which one had been excluded

- State: fixed
- Harm: minor
- Found by: the simulator's seeds
- Test: seeds 700014931 and 700023952, at d15331b and at the commit that added this file

**How it showed.** Both seeds broke the rule "a majority finishes every freeze".

**Cause.** The judge, not the product. A replica started in the storm's last instant, and took itself for trusted until its first answer said that it was excluded. Only two trusted replicas were then connected, so it could not rejoin, which is [a stated wait](../../docs/promises.md#when-the-cluster-waits). The judge excuses that wait, but had counted the trusted replicas only at that first instant.

**Fix.** It counts them again when the freeze is due, as it already did for the blocks that a claim may take. Both seeds then finish their freezes once the other replicas are back.

A third seed, 700068618, failed in the same words and passes too. Its log was not read.

**Cost.** With replicas away, the judge now excuses any fall below three trusted ones within those 5 s, as it did from the next block on.

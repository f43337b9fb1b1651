# If a third disk fills with over 8 MiB of puts in flight, and a blackout follows, no node can read its values until there is room

- State: open
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `and_beside_those_of_several_writers` in `crates/consensus/tests/protocol/way_out.rs`

**How it showed.** Twelve nodes were putting values as other data filled a third disk. After a blackout the three full replicas stayed doubted. An ordered close still went through.

**Cause.** Those puts lie on two replicas, and a full disk's rejoin may copy only [8 MiB](blackout-on-full-disks.md).

**Mended.** `status` said that the rejoin would end by itself, and now asks for room.

**Weighed, and not built.** Passing over a put that three whole stores lack loses a saved one if two of those are images. Taking only its stamp leaves a saved put on fewer disks than are counted on. Either risks data to end a wait that an operator can end.

**No bound on the writers mends it.** A put that ends as unknown leaves its writer's window and stays on the two replicas, so one writer can pile up any amount: the test does it with one.
A reserve that grew with the nodes would fail for the same reason, and would take 8 GiB for a thousand.

**What could narrow it.** A full replica could keep the stamp of each put that does not fit, and count as doubted only for that node's values. The other nodes could then read.
The nodes with such puts still could not, since a read promises a majority and no third disk has room. It needs a new record on disk, and a doubt for each node in place of one range.

# After one true `attest` beside images, a real disk could merge with them unnoticed

- State: fixed
- Harm: lost data
- Found by: a tester of contests, before their release
- Test: `one_attested_store_does_not_excuse_an_image_without_a_mark` in `crates/consensus/tests/protocol/resumptions.rs`

**How it showed.** Three replicas save a put, and go back to images. Two pass their marks, and the third has none. The operator rightly attests a fourth replica, which missed the put. The third's real disk later rejoins, and its value competes by stamp.

**Cause.** Any `attest` excused every store that nothing vouched for.

**Fix.** That takes three stores that are attested or never lost power, since those hold all that was saved.

# A revocation could be kept on the word of a freeze's choice that a rival could still replace

- State: fixed
- Harm: wrong answer
- Found by: a developer, by reading
- Test: `a_choice_that_a_rival_may_replace_vouches_for_no_revocation_of_its_newest_commitment` in `crates/consensus/tests/protocol/closing.rs`

**How it showed.** Only in a test. It takes a node that passes on the revocation of a commitment with no successor. The secret would be kept for ever, and could hide the commitment that the peer can really publish.

**Cause.** A revocation was checked against a choice with no certificate. A rival choice may have another point for the commitment that its last step adds.

**Fix.** A revocation of that commitment waits for the certificate.

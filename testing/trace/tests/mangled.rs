//! Seeded damage to a trace that uses every kind of event.

use quorumwatch_trace::validate;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const TRACE: &[u8] = include_bytes!("every-op.jsonl");
const PIECES: [&[u8]; 10] =
    [b"", b"-", b"9", b"4294967295", b"1e999", b"\n", b"\"", b"[", b"\xff\xfe", b"\0"];

#[test]
fn a_mangled_trace_is_read_or_refused_by_name() {
    let (file, mut rng) = (tempfile::NamedTempFile::new().unwrap(), ChaCha8Rng::seed_from_u64(1));
    std::fs::write(&file, TRACE).unwrap();
    validate(file.path()).unwrap();
    let mut refused = 0;
    for _ in 0..2000 {
        let mut bytes = TRACE.to_vec();
        let at = rng.random_range(0..bytes.len() - 3);
        bytes.splice(at..at + rng.random_range(0..3), PIECES.choose(&mut rng).unwrap().iter().copied());
        std::fs::write(&file, bytes).unwrap();
        if let Err(error) = validate(file.path()) {
            assert!(error.to_string().starts_with(file.path().to_str().unwrap()), "{error}");
            refused += 1;
        }
    }
    assert!((1000..2000).contains(&refused), "{refused} were refused");
}

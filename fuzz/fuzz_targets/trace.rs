//! Any file, read as a trace. It is either refused with a message or read whole.

#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let path = quorumwatch_fuzz::file_with("trace", data);
    match trace::validate(&path) {
        Ok(_) => assert!(trace::Reader::open(&path).unwrap().all(|event| event.is_ok())),
        Err(error) => assert!(!error.to_string().is_empty()),
    }
});

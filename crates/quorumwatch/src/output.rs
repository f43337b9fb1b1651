//! Standard output and standard error, whose reader may leave early, as `head` does.
//!
//! That is no error. A command finishes its work and exits with its own status, or stops if it only prints.
//! SIGPIPE stays ignored, since any closed socket would raise it too.

use std::{
    fmt::Display,
    io::{self, ErrorKind, StdoutLock, Write},
};

/// Lends out standard output. `None` if the reader has left.
pub fn write<T>(write: impl FnOnce(StdoutLock) -> io::Result<T>) -> io::Result<Option<T>> {
    match write(io::stdout().lock()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(None),
        written => written.map(Some),
    }
}

/// Prints a line of the result, and says whether the reader is still there.
pub fn print(line: impl Display) -> io::Result<bool> {
    Ok(write(|mut stdout| writeln!(stdout, "{line}"))?.is_some())
}

/// Writes a line to standard error. A failure there has nowhere to be told.
pub fn note(line: impl Display) {
    let _ = writeln!(io::stderr(), "{line}");
}

/// [`print`] with the arguments of `println!`.
macro_rules! say {
    ($($arguments:tt)*) => { $crate::output::print(format_args!($($arguments)*)) };
}
pub(crate) use say;

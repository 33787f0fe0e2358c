//! Messages on standard error.

/// Like `eprintln!`, which panics when the log's reader has gone or its disk is full. This loses only the message.
#[macro_export]
macro_rules! notice {
    ($($words:tt)*) => {{
        use std::io::Write;
        let _ = writeln!(std::io::stderr(), $($words)*);
    }};
}

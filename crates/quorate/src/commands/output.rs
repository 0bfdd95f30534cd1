//! Writes a command's output without the panic of `println!`.

use std::fmt::Display;
use std::io::{ErrorKind, Write};

use anyhow::Context;

pub fn print_line(text: impl Display) -> anyhow::Result<()> {
    match writeln!(std::io::stdout(), "{text}") {
        // The reader, such as `head`, has closed the pipe. The exit code still reports the result.
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

//! Converts the configuration and the data of earlier releases. No other crate reads their formats.

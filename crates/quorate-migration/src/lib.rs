//! Converts the configuration and the data of earlier releases. No other crate reads their formats.

mod configuration;

pub use configuration::{MigratedDirectory, migrate_directory, restore_directory};

//! Converts the configuration and the data of earlier releases. No other crate reads their formats.

mod configuration;
mod data;

pub use configuration::{MigratedDirectory, migrate_directory, read_previous_authorities, restore_directory};
pub use data::migrate_data_directory;

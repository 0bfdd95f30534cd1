//! A client's `client.toml`, and the file readers and errors that an executor's configuration shares with it.

pub mod client_config;
pub mod error;
pub mod files;
mod token;

pub use client_config::{ClientConfig, Endpoint};
pub use error::ConfigError;
pub use token::Token;

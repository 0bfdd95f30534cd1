//! A client's `client.toml`, the public part of the cluster document, and the file readers and errors that an executor's configuration shares with it.

pub mod client_config;
pub mod error;
pub mod files;
pub mod public_document;
mod token;

pub use client_config::{ClientConfig, Endpoint};
pub use error::ConfigError;
pub use token::Token;

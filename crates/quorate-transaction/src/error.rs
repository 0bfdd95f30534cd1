//! The errors of request validation and of builder settings.

pub use quorate_types::{ErrorClass, ValidationError};

/// An invalid builder setting or strategy registration.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct SettingsError(pub(crate) String);

//! Why a build gave no transaction.

use quorate_types::BuildError;

use crate::ValidationError;

/// A [`BuildError`] with the values that caused it.
#[derive(Debug)]
pub(crate) struct BuildFailure {
    pub error: BuildError,
    pub detail: String,
}

impl From<ValidationError> for BuildFailure {
    fn from(error: ValidationError) -> Self {
        Self { error: BuildError::Refused(error.reason), detail: error.message }
    }
}

impl From<BuildError> for BuildFailure {
    fn from(error: BuildError) -> Self {
        Self { error, detail: String::new() }
    }
}

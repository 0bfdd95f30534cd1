//! The strategy versions that an executor binary contains.

use std::fmt;
use std::sync::Arc;

use quorate_types::RefusalReason;

use super::Strategy;
use super::supervised::SupervisedStrategy;
use crate::builtin::{InstructionsStrategy, LiquidationStrategy, RebalanceStrategy};
use crate::{SettingsError, ValidationError};

const MAX_NAME_BYTES: usize = 64;

#[derive(Clone)]
pub struct StrategyRegistry {
    built_in: [&'static dyn Strategy; 3],
    custom: Vec<Arc<SupervisedStrategy>>,
}

impl StrategyRegistry {
    /// Returns a registry of the built-in strategies.
    pub fn new() -> Self {
        Self { built_in: [&LiquidationStrategy, &RebalanceStrategy, &InstructionsStrategy], custom: Vec::new() }
    }

    /// Adds one version of a strategy. Fails if its name is invalid or that version is already registered.
    pub fn register(&mut self, strategy: impl Strategy) -> Result<(), SettingsError> {
        let (name, version) = (strategy.get_name(), strategy.get_version());
        check_strategy_name(name).map_err(SettingsError)?;
        if self.list_strategies().any(|entry| entry == (name, version)) {
            return Err(SettingsError(format!("strategy {name:?} version {version} is already registered")));
        }
        self.custom.push(Arc::new(SupervisedStrategy::new(strategy)));
        Ok(())
    }

    /// Returns the name and version of each strategy, in the order of registration.
    pub fn list_strategies(&self) -> impl Iterator<Item = (&str, u16)> {
        let strategies = self.built_in.into_iter().chain(self.custom.iter().map(|custom| &**custom as &dyn Strategy));
        strategies.map(|strategy| (strategy.get_name(), strategy.get_version()))
    }

    /// Returns whether a version gets no further call, because too many have not returned.
    pub fn has_disabled_strategy(&self) -> bool {
        self.custom.iter().any(|strategy| strategy.is_disabled())
    }

    pub(crate) fn find_strategy(&self, name: &str, version: u16) -> Result<&dyn Strategy, ValidationError> {
        let index = self.list_strategies().position(|entry| entry == (name, version)).ok_or_else(|| {
            let message = format!("strategy {name:?} version {version} is unknown; this executor has {self:?}");
            ValidationError::new(RefusalReason::UnknownStrategy, message)
        })?;
        let Some(custom_index) = index.checked_sub(self.built_in.len()) else { return Ok(self.built_in[index]) };
        self.custom[custom_index].check_enabled()?;
        Ok(&*self.custom[custom_index])
    }
}

impl Default for StrategyRegistry {
    fn default() -> Self {
        Self::new()
    }
}

impl fmt::Debug for StrategyRegistry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.list_strategies()).finish()
    }
}

pub(crate) fn check_strategy_name(name: &str) -> Result<(), String> {
    let has_valid_characters = name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-'));
    if has_valid_characters && (1..=MAX_NAME_BYTES).contains(&name.len()) {
        return Ok(());
    }
    let prefix: String = name.chars().take(MAX_NAME_BYTES + 1).collect();
    Err(format!("strategy name {prefix:?} is not 1 to {MAX_NAME_BYTES} characters of a-z, 0-9, '_' and '-'"))
}

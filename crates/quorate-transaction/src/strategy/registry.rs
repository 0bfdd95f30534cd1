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
    strategies: Vec<Arc<dyn Strategy>>,
}

impl StrategyRegistry {
    /// Returns a registry of the built-in strategies.
    pub fn new() -> Self {
        Self {
            strategies: vec![
                Arc::new(LiquidationStrategy),
                Arc::new(RebalanceStrategy),
                Arc::new(InstructionsStrategy),
            ],
        }
    }

    /// Adds one version of a strategy. Fails if its name is invalid or that version is already registered.
    pub fn register(&mut self, strategy: impl Strategy) -> Result<(), SettingsError> {
        let (name, version) = (strategy.get_name(), strategy.get_version());
        check_strategy_name(name).map_err(SettingsError)?;
        if self.find_strategy(name, version).is_ok() {
            return Err(SettingsError(format!("strategy {name:?} version {version} is already registered")));
        }
        self.strategies.push(Arc::new(SupervisedStrategy::new(strategy)));
        Ok(())
    }

    /// Returns the name and version of each strategy, in the order of registration.
    pub fn list_strategies(&self) -> impl Iterator<Item = (&str, u16)> {
        self.strategies.iter().map(|strategy| (strategy.get_name(), strategy.get_version()))
    }

    pub(crate) fn find_strategy(&self, name: &str, version: u16) -> Result<&dyn Strategy, ValidationError> {
        let index = self.list_strategies().position(|entry| entry == (name, version)).ok_or_else(|| {
            let message = format!("strategy {name:?} version {version} is unknown; this executor has {self:?}");
            ValidationError::new(RefusalReason::UnknownStrategy, message)
        })?;
        Ok(self.strategies[index].as_ref())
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

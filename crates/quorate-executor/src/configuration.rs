//! Keeps the limits and the keys in force equal to those of the configuration file.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use quorate_config::{ConfigError, ConfigurationSummary, ExecutorConfig, Scope, TokenRecord};
use quorate_spending::SpendingMeter;
use quorate_transaction::{ActiveBuilder, StrategyRegistry};
use quorate_types::TokenId;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

pub struct ConfigurationStatus {
    /// The configuration of the start, with the reloadable parts that are in force.
    pub config: ExecutorConfig,
    pub summary: ConfigurationSummary,
    /// The tokens with the scope `submit`, each with its `max_fee_lamports`. It is empty while their file cannot be read.
    pub submitting_tokens: Vec<(TokenId, u64)>,
    /// Why the file, or a part of it, is not in force.
    pub reload_error: Option<String>,
}

impl ConfigurationStatus {
    fn new(config: ExecutorConfig, summary: ConfigurationSummary, reload_error: Option<String>) -> Self {
        let records = config.load_tokens().into_iter().flat_map(|tokens| tokens.records);
        let submitting = records.filter(|record| record.scopes.contains(&Scope::Submit));
        let submitting_tokens = Vec::from_iter(submitting.map(|TokenRecord { name, .. }| {
            let own_max_lamports = summary.transaction_limits.get(&format!("limits.token.{name}.max_fee_lamports"));
            (TokenId::from_name(&name), *own_max_lamports.unwrap_or(&config.limits.max_fee_lamports))
        }));
        Self { config, summary, submitting_tokens, reload_error }
    }
}

pub struct ActiveConfiguration {
    path: PathBuf,
    strategies: StrategyRegistry,
    status: ArcSwap<ConfigurationStatus>,
}

impl ActiveConfiguration {
    /// `config` was read from `path`.
    pub fn new(path: PathBuf, config: ExecutorConfig, strategies: StrategyRegistry) -> Self {
        let summary = ConfigurationSummary::new(&config, &strategies);
        let status = ArcSwap::from_pointee(ConfigurationStatus::new(config, summary, None));
        Self { path, strategies, status }
    }

    pub fn has_disabled_strategy(&self) -> bool {
        self.strategies.has_disabled_strategy()
    }

    pub fn get_status(&self) -> Arc<ConfigurationStatus> {
        self.status.load_full()
    }

    pub fn reload_continuously(&self, builder: &ActiveBuilder, spending: &SpendingMeter) -> ! {
        loop {
            std::thread::sleep(RELOAD_INTERVAL);
            let previous = self.get_status();
            let (config, reload_error) = match self.reload(&previous.config, builder, spending) {
                Ok(result) => result,
                Err(error) => (previous.config.clone(), Some(error.to_string())),
            };
            let summary = ConfigurationSummary::new(&config, &self.strategies);
            if summary != previous.summary {
                tracing::warn!(hash = hex::encode(summary.hash), "reloaded the limits and the keys");
            }
            if let Some(error) = reload_error.as_ref().filter(|_| reload_error != previous.reload_error) {
                tracing::error!(error, "the configuration file is not in force");
            }
            self.status.store(Arc::new(ConfigurationStatus::new(config, summary, reload_error)));
        }
    }

    /// Applies the reloadable parts of the file, all or none. Returns the configuration that is then in force, and
    /// what keeps the rest of the file from it.
    fn reload(
        &self,
        current: &ExecutorConfig,
        builder: &ActiveBuilder,
        spending: &SpendingMeter,
    ) -> Result<(ExecutorConfig, Option<String>), ConfigError> {
        let newer = current.load_newer(&self.path)?;
        let file_error = newer.check_certificate_files().err().map(|error| error.to_string());
        let (config, fixed_keys) = current.merge_reloadable(newer)?;
        config.check_token_limits()?;
        if config != *current {
            builder.replace(config.create_transaction_builder(self.strategies.clone())?);
            spending.set_caps(builder.load().get_message_builder().get_period_caps().clone());
        }
        let restart_note =
            (!fixed_keys.is_empty()).then(|| format!("a change of {} needs a restart", fixed_keys.join(", ")));
        Ok((config, file_error.or(restart_note)))
    }
}

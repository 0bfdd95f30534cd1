//! Changes to the output directory of `quorate init`.
//!
//! Each change rewrites the files of all executors. The operator then copies them to the machines, one at a time.

mod fee_payers;
mod key_lists;
mod replacement;
mod revocation;
mod signers;
mod tokens;

use std::fs::File;
use std::path::Path;

use crate::error::{ConfigError, WithPath, check_value};
use crate::executor_config::ExecutorConfig;
use crate::files::remove_temporary_files;
use crate::layout::ClusterLayout;

/// The configurations of all executors, under a lock that excludes concurrent changes.
pub struct ClusterDirectory {
    layout: ClusterLayout,
    configs: Vec<ExecutorConfig>,
    _lock: File,
}

impl ClusterDirectory {
    pub fn open(root: &Path) -> Result<Self, ConfigError> {
        let layout = ClusterLayout::new(root)?;
        let directory = layout.get_executors_directory();
        let requirement = "expected the output directory of `quorate init`";
        let paths = layout.list_executor_config_paths();
        let first_path =
            paths.first().ok_or_else(|| ConfigError::from_value("cluster directory", root, requirement))?;
        let lock = File::open(&directory).with_path(&directory)?;
        lock.lock().with_path(&directory)?;
        layout.list_written_directories().try_for_each(remove_temporary_files)?;
        let first = ExecutorConfig::load(first_path)?;
        let load_config = |name: &String| {
            let path = layout.get_executor_config_path(name);
            let config = ExecutorConfig::load(&path)?;
            let is_member = (config.cluster_id, &config.name) == (first.cluster_id, name);
            let actual = (config.cluster_id.to_string(), &config.name);
            let requirement = format_args!("expected {} and {name}", first.cluster_id);
            check_value(is_member, "cluster_id and name", actual, requirement).with_path(&path)?;
            Ok(config)
        };
        let configs =
            first.topology.get_executor_names().iter().map(load_config).collect::<Result<_, ConfigError>>()?;
        Ok(Self { layout, configs, _lock: lock })
    }

    /// Returns the configurations by executor index.
    pub fn get_configs(&self) -> &[ExecutorConfig] {
        &self.configs
    }

    /// Returns the configurations after `change`, which [`Self::save_configs`] can write. Writes nothing.
    fn prepare_configs(&self, change: impl FnMut(&mut ExecutorConfig)) -> Result<Vec<ExecutorConfig>, ConfigError> {
        let mut configs = self.configs.clone();
        configs.iter_mut().for_each(change);
        configs.iter().try_for_each(ExecutorConfig::validate)?;
        Ok(configs)
    }

    /// Writes the first executor's file last. The checks of each change read that one, so an interrupted change can
    /// be run again.
    fn save_configs(&mut self, configs: Vec<ExecutorConfig>) -> Result<(), ConfigError> {
        configs.iter().rev().try_for_each(|config| config.save(&self.layout.get_executor_config_path(&config.name)))?;
        self.configs = configs;
        Ok(())
    }
}

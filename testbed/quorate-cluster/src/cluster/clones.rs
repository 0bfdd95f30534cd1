//! The second process of an executor, which the `clone` fault starts from a copy of its data directory.

use std::fs;

use anyhow::Result;
use quorate_config::{ExecutorConfig, Route};
use quorate_shim::ignore_missing;

use super::CloneDescription;
use super::rollback::copy_directory;
use super::supervisor::Supervisor;
use crate::fault::FaultKind;
use crate::groups::ExecutorNumber;
use crate::process::ManagedProcess;

pub struct ExecutorClone {
    pub process: ManagedProcess,
    config: ExecutorConfig,
}

impl ExecutorClone {
    pub fn describe_clone(&self) -> CloneDescription {
        CloneDescription {
            pid: self.process.pid,
            is_running: self.process.is_running(),
            http_url: format!("http://{}", self.config.listen.api),
            data_dir: self.config.data_dir.clone(),
            log: self.process.log_path.clone(),
        }
    }
}

impl Supervisor {
    /// The original is stopped during the copy, so the copy is what a crash would have left.
    pub fn start_clone(&mut self, number: ExecutorNumber) -> Result<()> {
        let (executor, addresses) = (&mut self.executors[number], &self.network.clones[number]);
        let name = format!("{}-clone", executor.config.name);
        let original_path = self.directory.get_executor_config_path(&executor.config.name);
        let mut config = ExecutorConfig::load(&original_path)?;
        (config.listen, config.data_dir) = (addresses.listen, self.directory.get_root().join("clones").join(&name));
        // A route applies to the document's address, which `config.executors` has replaced by its first route already.
        let group = config.document.find_group(&config.name).expect("a valid configuration is in its document");
        let members = group.executors.iter().zip(&addresses.catch_up_routes);
        let routes =
            Vec::from_iter(members.map(|(member, &via)| Route { address: member.catch_up_address.clone(), via }));
        // The first route of an address applies.
        config.routes.splice(..0, routes);
        let config_path = original_path.with_file_name("clone.toml");
        config.save(&config_path)?;

        ignore_missing(fs::remove_dir_all(&config.data_dir))?;
        executor.process.stop_threads()?;
        let result = copy_directory(&executor.config.data_dir, &config.data_dir, false);
        if !executor.is_paused {
            executor.process.send_signal(libc::SIGCONT);
        }
        result?;

        let mut process = ManagedProcess::new(&name, self.directory.get_log_path(&name));
        let mut command = self.launcher.create_command(&executor.program);
        command.args(["executor", "--config"]).arg(config_path).stdout(process.open_log()?);
        process.start(&self.launcher, command, &mut self.timeline)?;
        // The process that is superseded exits.
        (process.is_exit_expected, executor.process.is_exit_expected) = (true, true);
        executor.clone = Some(ExecutorClone { process, config });
        Ok(())
    }

    /// Kills and deletes the clones whose fault is undone.
    pub fn remove_healed_clones(&mut self) -> Result<()> {
        let cloned = self.find_targets(|kind| matches!(kind, FaultKind::Clone { .. }));
        for (number, executor) in self.executors.iter_mut().enumerate() {
            if let Some(mut clone) = executor.clone.take_if(|_| !cloned.contains(&number)) {
                clone.process.send_signal(libc::SIGKILL);
                clone.process.wait_for_exit(&mut self.timeline)?;
                fs::remove_dir_all(&clone.config.data_dir)?;
            }
        }
        Ok(())
    }
}

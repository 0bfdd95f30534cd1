//! The argument of the commands that edit a cluster's directory.

use std::path::{Path, PathBuf};

use quorate_config::{ClusterDirectory, ConfigError};

#[derive(clap::Args)]
pub struct ClusterArguments {
    /// The directory that `quorate init` created.
    #[arg(long, global = true, value_name = "DIR", env = "QUORATE_CLUSTER_DIR", default_value = ".")]
    cluster_dir: PathBuf,
    /// The directory of `quorate dev`. It takes precedence.
    #[arg(long, global = true, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

impl ClusterArguments {
    pub fn get_root(&self) -> &Path {
        self.data_dir.as_ref().unwrap_or(&self.cluster_dir)
    }

    pub fn open_directory(&self) -> Result<ClusterDirectory, ConfigError> {
        ClusterDirectory::open(self.get_root())
    }
}

//! The argument of the commands that add a signing key.

use std::path::PathBuf;

use quorate_config::{KeyAlgorithm, Keypair};

#[derive(clap::Args)]
pub struct KeySource {
    /// A key file of the Solana CLI to import instead of generating a key.
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
}

impl KeySource {
    pub fn is_imported(&self) -> bool {
        self.key_file.is_some()
    }

    pub fn load_or_generate_keypair(&self) -> anyhow::Result<Keypair> {
        let imported = self.key_file.as_ref().map(|path| Keypair::load(KeyAlgorithm::Ed25519, path)).transpose()?;
        Ok(imported.unwrap_or_else(|| Keypair::generate(KeyAlgorithm::Ed25519)))
    }
}

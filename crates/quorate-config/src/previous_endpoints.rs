//! The URLs that `quorate apply` has replaced. An executor keeps its earlier port and certificate until its restart, and an
//! emergency stop must work meanwhile. The authority's directory has the list, and each client's a copy.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::client_config::Endpoint;
use crate::error::{ConfigError, WithPath};
use crate::files::{parse_toml, read_text, write_toml};

const FILE_NAME: &str = "previous-endpoints.toml";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EndpointFile {
    endpoint: Vec<Endpoint>,
}

/// Reads the list in the directory of the file `sibling_path`.
pub fn load_previous_endpoints(sibling_path: &Path) -> Result<Vec<Endpoint>, ConfigError> {
    let path = sibling_path.with_file_name(FILE_NAME);
    if !path.exists() {
        return Ok(Vec::new());
    }
    Ok(parse_toml::<EndpointFile>(&read_text(&path)?).with_path(&path)?.endpoint)
}

pub(crate) fn save_previous_endpoints(sibling_path: &Path, endpoints: &[Endpoint]) -> Result<(), ConfigError> {
    let path = sibling_path.with_file_name(FILE_NAME);
    match endpoints {
        [] if path.exists() => std::fs::remove_file(&path).with_path(&path),
        [] => Ok(()),
        _ => write_toml(&path, &EndpointFile { endpoint: endpoints.to_vec() }),
    }
}

//! Converts the cluster directory of an earlier release.
//!
//! The new files are completed in a staging directory, and then exchanged for the old ones, which are kept. After an
//! interruption, either command first completes the exchange that was under way.

mod conversion;
mod old_files;

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use quorate_config::{ClusterDirectory, ClusterLayout, ExecutorConfig, ExecutorFile};

const PREVIOUS: &str = "before-0.5.0";
/// The new files while they are written, and once they are complete.
const STAGING: &str = ".migration-staging";
const STAGED: &str = ".migration-staged";
/// The old files once their return has begun.
const RESTORING: &str = ".migration-restoring";
/// The new files after their removal. The next migration takes the record payer from them, because it may hold funds.
const UNDONE: &str = "undone-0.5.0";

#[derive(Debug)]
pub struct MigratedDirectory {
    /// By executor index.
    pub configs: Vec<ExecutorConfig>,
    /// Holds the old files, unless the operator has deleted them or the directory never had any.
    pub previous_directory: Option<PathBuf>,
    /// What differed between the executors, and how that was resolved.
    pub notes: Vec<String>,
}

/// Converts the directory `root`, unless it has this release's files.
pub fn migrate_directory(root: &Path) -> Result<MigratedDirectory> {
    let (_lock, layout, mut notes) = (lock_directory(root)?, ClusterLayout::new(root)?, Vec::new());
    let root = &layout.root;
    complete_exchange(root)?;
    let previous_directory = root.join(PREVIOUS);
    if !is_migrated(&layout)? {
        ensure!(!previous_directory.exists(), "{} would be overwritten; move it away", previous_directory.display());
        let staging = ClusterLayout::new(&root.join(STAGING))?;
        remove_directory(&staging.root)?;
        notes = conversion::convert_files(&layout, &staging, &ClusterLayout::new(&root.join(UNDONE))?)?;
        rename_durably(&staging.root, &root.join(STAGED))?;
        complete_exchange(root)?;
    }
    let configs = ClusterDirectory::open(root)?.get_configs().to_vec();
    Ok(MigratedDirectory {
        configs,
        previous_directory: previous_directory.exists().then_some(previous_directory),
        notes,
    })
}

/// Returns the `ca.pem` that the directory of `client_config_path` had before the migration, while that is kept. The earlier
/// release presents that authority's certificates until its executors are stopped.
pub fn read_previous_authorities(client_config_path: &Path) -> Option<String> {
    let client_directory = client_config_path.canonicalize().ok()?.parent()?.to_owned();
    let root = client_directory.parent()?.parent()?;
    fs::read_to_string(root.join(PREVIOUS).join(client_directory.strip_prefix(root).ok()?).join("ca.pem")).ok()
}

/// Puts the old files back, so that the earlier release can start. `check_executors` must fail if one runs with the new files.
pub fn restore_directory(root: &Path, check_executors: impl FnOnce(&ClusterDirectory) -> Result<()>) -> Result<()> {
    let (_lock, layout) = (lock_directory(root)?, ClusterLayout::new(root)?);
    let root = &layout.root;
    complete_exchange(root)?;
    if !is_migrated(&layout)? {
        return Ok(());
    }
    ensure!(root.join(PREVIOUS).exists(), "{} has no files of an earlier release in {PREVIOUS}", root.display());
    let cluster = ClusterDirectory::open(root)?;
    for config in cluster.get_configs() {
        let has_started = config.get_stored_document_path().exists();
        ensure!(!has_started, "{} is migrated, so the earlier release cannot start", config.data_dir.display());
    }
    check_executors(&cluster)?;
    check_old_files(root, &cluster)?;
    drop(cluster);
    rename_durably(&root.join(PREVIOUS), &root.join(RESTORING))?;
    complete_exchange(root)
}

/// Fails if the old files lack a key of `cluster`, or permit a bot more. That change was made with this release, whose
/// executors may have applied it.
fn check_old_files(root: &Path, cluster: &ClusterDirectory) -> Result<()> {
    let staging = ClusterLayout::new(&root.join(STAGING))?;
    remove_directory(&staging.root)?;
    conversion::convert_files(&ClusterLayout::new(&root.join(PREVIOUS))?, &staging, &ClusterLayout::new(root)?)?;
    let old_cluster = ClusterDirectory::open(&staging.root)?;
    let mut changes = cluster.get_document().list_increases(old_cluster.get_document());
    let config = &cluster.get_configs()[0];
    changes.extend(old_cluster.list_missing_keys(&config.name, &config.list_keys())?.iter().map(ToString::to_string));
    remove_directory(&staging.root)?;
    ensure!(
        changes.is_empty(),
        "nothing was undone, because that would revert changes since the migration: {}. If no executor has migrated its \
         data, {PREVIOUS} is the cluster directory of the earlier release",
        changes.join(", ")
    );
    Ok(())
}

/// `quorate dev` holds the same lock while it runs.
fn lock_directory(root: &Path) -> Result<File> {
    let lock = File::open(root).with_context(|| format!("cannot open {}", root.display()))?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("a cluster or a migration is running in {}; stop it first", root.display())
        }
        result => Ok(result.map(|()| lock)?),
    }
}

fn is_migrated(layout: &ClusterLayout) -> Result<bool> {
    let paths = layout.list_executor_config_paths();
    let path =
        paths.first().with_context(|| format!("{} is not a directory of `quorate init`", layout.root.display()))?;
    Ok(old_files::read_version(path)? >= ExecutorFile::VERSION)
}

fn complete_exchange(root: &Path) -> Result<()> {
    if root.join(STAGED).exists() {
        archive_undone_files(root)?;
        exchange_entries(root, STAGED, PREVIOUS)?;
    }
    if root.join(RESTORING).exists() {
        exchange_entries(root, RESTORING, UNDONE)?;
    }
    Ok(())
}

/// They may hold the only copy of a key, or the authority of executors that have migrated.
fn archive_undone_files(root: &Path) -> Result<()> {
    if !root.join(UNDONE).exists() {
        return Ok(());
    }
    let mut paths = (1..).map(|number| root.join(format!("{UNDONE}.{number}")));
    rename_durably(&root.join(UNDONE), &paths.find(|path| !path.exists()).expect("a directory is finite"))
}

/// Moves the configuration of `root` to its subdirectory `outgoing`, and that of `incoming` to `root`.
fn exchange_entries(root: &Path, incoming: &str, outgoing: &str) -> Result<()> {
    let move_entries = |source: &Path, target: &Path| {
        let mut entries = ClusterLayout::CONFIGURATION_ENTRIES.into_iter().filter(|entry| source.join(entry).exists());
        entries.try_for_each(|entry| rename_durably(&source.join(entry), &target.join(entry)))
    };
    if !root.join(outgoing).exists() {
        let partial = root.join(format!(".{outgoing}-partial"));
        fs::create_dir_all(&partial).with_context(|| format!("cannot create {}", partial.display()))?;
        move_entries(root, &partial)?;
        rename_durably(&partial, &root.join(outgoing))?;
    }
    move_entries(&root.join(incoming), root)?;
    remove_directory(&root.join(incoming))
}

fn rename_durably(source: &Path, target: &Path) -> Result<()> {
    let rename = || {
        fs::rename(source, target)?;
        [target, source].iter().filter_map(|path| path.parent()).try_for_each(|parent| File::open(parent)?.sync_all())
    };
    rename().with_context(|| format!("cannot move {} to {}", source.display(), target.display()))
}

fn remove_directory(path: &Path) -> Result<()> {
    if path.exists() {
        fs::remove_dir_all(path).with_context(|| format!("cannot remove {}", path.display()))
    } else {
        Ok(())
    }
}

//! Converts the data directories of all executors together, at their first start.
//!
//! Every executor is a *participant*, and the first is also the *coordinator*. The participants read their old
//! directories and the ledger's newest blocks. The coordinator unites their outcomes, and each writes the result beside
//! its old data. Once all have the same digest, the coordinator installs its own new directory, which decides the
//! commit, and tells the others. A failure before that decision starts the migration over.

mod blocks;
mod channel;
mod coordinator;
mod copy;
mod installation;
mod merge;
mod participant;
mod peers;
mod released;
mod sorter;
mod target;
#[cfg(test)]
mod tests;

use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use quorate_config::ExecutorConfig;
use quorate_types::{ExecutorIndex, Slot};

use self::blocks::LedgerReader;
use self::channel::{Channel, ChannelError, Digest};
use self::coordinator::{Coordinator, commit_participant};
use self::installation::{Installation, WORK_DIRECTORY_NAME};
use self::participant::Participant;
use self::peers::{Peers, TlsPeers};

const COORDINATOR_INDEX: ExecutorIndex = 0;
const RETRY_DELAY: Duration = Duration::from_millis(100);
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Returns once `config.data_dir` has the present format, or is empty. A migration waits for every executor.
pub fn migrate_data_directory(config: &ExecutorConfig) -> anyhow::Result<()> {
    let data_dir = &config.data_dir;
    if released::read_identity(data_dir)?.is_none() && !data_dir.join(WORK_DIRECTORY_NAME).exists() {
        return Ok(());
    }
    let migrate = || {
        let migration = Migration {
            installation: &Installation::lock(data_dir)?,
            cluster_id: config.cluster_id.0,
            own_index: config.get_own_index(),
            names: config.executors.iter().map(|member| member.name.clone()).collect(),
            peers: &TlsPeers::new(config)?,
            ledger: &LedgerReader::new(config),
            fee_payers: config.fee_payers.iter().map(|entry| entry.address.0).collect(),
            lifetime_slots: config.settings.lifetime_slots,
            period_s: config.document.limits.period_s,
            budgets: quorate_transaction::list_all_caps(&config.document.limits).iter().map(|cap| cap.budget).collect(),
        };
        migration.run()
    };
    migrate().with_context(|| format!("cannot migrate data_dir={}", data_dir.display()))
}

struct Migration<'a> {
    installation: &'a Installation,
    cluster_id: [u8; 16],
    own_index: ExecutorIndex,
    /// By executor index.
    names: Vec<String>,
    peers: &'a dyn Peers,
    ledger: &'a dyn blocks::BlockReader,
    fee_payers: Vec<[u8; 32]>,
    lifetime_slots: Slot,
    period_s: u64,
    /// Those with a cap. The released formats count the others too.
    budgets: Vec<quorate_types::Budget>,
}

impl Migration<'_> {
    fn run(&self) -> anyhow::Result<()> {
        let mut digest = self.installation.resume_commit()?;
        if let Some(identity) = released::read_identity(self.installation.get_data_dir())? {
            let (cluster_id, own_index) = (self.cluster_id, self.own_index);
            ensure!(
                (identity.cluster_id, identity.executor_index) == (cluster_id, own_index),
                "it belongs to cluster_id={}, executor_index={}; expected cluster_id={}, executor_index={own_index}",
                hex::encode(identity.cluster_id),
                identity.executor_index,
                hex::encode(cluster_id)
            );
            tracing::info!("migration: the data is of an earlier release, so this start needs every executor");
            let participant = self.create_participant(&identity);
            if self.own_index == COORDINATOR_INDEX {
                digest = Some(retry_on_channel_error(|| self.decide_commit(&participant))?);
            } else {
                retry_on_channel_error(|| {
                    let (peer, stream) = self.peers.accept_peer();
                    // An executor that has committed opens connections for its recovery, and leaves them idle.
                    ensure!(peer == COORDINATOR_INDEX, ChannelError::NotMigrating(self.names[peer].clone()));
                    participant.serve_coordinator(&mut Channel::open(Ok(stream), &self.names[peer])?)
                })?;
            }
        }
        if let Some(digest) = digest.filter(|_| self.own_index == COORDINATOR_INDEX) {
            self.announce_commit(digest)?;
        }
        self.installation.remove_work_directory()?;
        tracing::info!("migration: complete");
        Ok(())
    }

    fn create_participant<'a>(&'a self, identity: &'a released::Identity) -> Participant<'a> {
        let configured_fee_payers = self.fee_payers.iter().copied().collect();
        Participant { installation: self.installation, identity, ledger: self.ledger, configured_fee_payers }
    }

    /// Prepares every executor's new directory, and installs the coordinator's own.
    fn decide_commit(&self, participant: &Participant) -> anyhow::Result<Digest> {
        let connect = |peer: ExecutorIndex| Channel::open(self.peers.connect_peer(peer), &self.names[peer]);
        let peer_channels = (1..self.names.len()).map(connect).collect::<Result<Vec<_>, _>>()?;
        let (own_end, participant_end) = UnixStream::pair()?;
        let own_name = &self.names[COORDINATOR_INDEX];
        let coordinator = Coordinator {
            work_directory: self.installation.get_work_directory(),
            lifetime_slots: self.lifetime_slots,
            period_s: self.period_s,
            budgets: &self.budgets,
        };
        std::thread::scope(|scope| {
            let thread = scope
                .spawn(|| participant.serve_coordinator(&mut Channel::open(Ok(Box::new(participant_end)), own_name)?));
            let coordinate = || {
                let mut channels = vec![Channel::open(Ok(Box::new(own_end)), own_name)?];
                channels.extend(peer_channels);
                let digest = coordinator.prepare_all(&mut channels)?;
                let is_installed = commit_participant(&mut channels[COORDINATOR_INDEX], digest)?;
                ensure!(is_installed, "the data of {own_name} has changed during the migration; start it again");
                Ok(digest)
            };
            // The channels are closed by now, which ends the thread. Its own failure is the cause of the other.
            match (coordinate(), thread.join().expect("the participant does not panic")) {
                (_, Err(error)) if !error.is::<ChannelError>() => Err(error),
                (result, _) => result,
            }
        })
    }

    /// Returns once every other executor has replied to the commit. One that runs the protocol has committed, or has lost
    /// its disk since.
    ///
    /// Only the release that a quorum's directories belong to can have served since the preparation, so only the other
    /// directories are dispensable.
    fn announce_commit(&self, digest: Digest) -> anyhow::Result<()> {
        let (mut peers, mut old_names) = (Vec::from_iter(1..self.names.len()), Vec::new());
        retry_on_channel_error(|| {
            let mut result = Ok(());
            peers.retain(|&peer| {
                let peer_result = match Channel::open(self.peers.connect_peer(peer), &self.names[peer]) {
                    Err(ChannelError::NotMigrating(_)) => Ok(true),
                    channel => {
                        channel.map_err(Into::into).and_then(|mut channel| commit_participant(&mut channel, digest))
                    }
                };
                old_names.extend(matches!(peer_result, Ok(false)).then_some(self.names[peer].as_str()));
                peer_result.map_err(|error| result = Err(error)).is_err()
            });
            result
        })?;
        let new_names = self.names.iter().map(String::as_str).filter(|name| !old_names.contains(name));
        let (new_text, old_text) = (Vec::from_iter(new_names).join(", "), old_names.join(", "));
        ensure!(
            old_names.len() <= self.names.len() / 2,
            "the earlier release has run at {old_text} since the migration was decided. They are a quorum, so keep their \
             data. Move the contents of the data directories of {new_text} elsewhere, run the earlier release until every \
             executor is active, and migrate again"
        );
        if !old_names.is_empty() {
            tracing::error!(
                "migration: the earlier release has run at {old_text} since the migration was decided. {new_text} are a \
                 quorum with every outcome, so keep their data. Stop {old_text}, move the contents of each one's data \
                 directory elsewhere, and start it with this release"
            );
        }
        Ok(())
    }
}

fn retry_on_channel_error<T>(mut attempt: impl FnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let mut logged_at: Option<Instant> = None;
    loop {
        let error = match attempt() {
            Err(error) => error.downcast::<ChannelError>()?,
            result => return result,
        };
        if logged_at.is_none_or(|time| time.elapsed() >= LOG_INTERVAL) {
            logged_at = Some(Instant::now());
            match error {
                ChannelError::Disconnected(..) => tracing::warn!("migration: waiting, because {error}"),
                ChannelError::NotMigrating(_) => tracing::error!(
                    "migration: {error}. If `quorate status` shows a quorum of active executors, stop this one, move the \
                     contents of its data directory elsewhere, and start it. Otherwise keep every directory, and read the \
                     log of the first executor. If that executor's directory is empty, let the earlier release fill it first"
                ),
            }
        }
        std::thread::sleep(RETRY_DELAY);
    }
}

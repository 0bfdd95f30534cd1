//! A Geyser plugin for tests, which streams confirmed blocks as a Yellowstone server does.
//!
//! Its configuration file has the keys `libpath` and `grpc.address`.

mod server;

use std::collections::{BTreeMap, HashMap};
use std::sync::Mutex;

use agave_geyser_plugin_interface::geyser_plugin_interface::{
    self as agave, GeyserPlugin, ReplicaAccountInfoVersions, ReplicaBlockInfoVersions, ReplicaTransactionInfoVersions,
};
use server::{Block, Server};
use tokio::runtime::Runtime;
use yellowstone_grpc_proto::prelude::*;

/// For subscriptions with `from_slot`.
const STORED_BLOCK_COUNT: usize = 50;

/// What the validator has reported of one slot.
#[derive(Debug, Default)]
struct OpenSlot {
    accounts: HashMap<Vec<u8>, SubscribeUpdateAccountInfo>,
    transactions: Vec<SubscribeUpdateTransactionInfo>,
    meta: Option<SubscribeUpdateBlockMeta>,
    is_confirmed: bool,
}

#[derive(Debug, Default)]
struct Slots {
    open: BTreeMap<u64, OpenSlot>,
    published_slot: u64,
}

impl Slots {
    /// Removes the oldest confirmed block if it is complete. The ancestors of a confirmed block count as confirmed.
    fn take_next_block(&mut self) -> Option<Block> {
        let (&(mut slot), mut oldest) = self.open.iter().find(|(_, open)| open.is_confirmed && open.meta.is_some())?;
        while let Some(parent) = self.open.get(&oldest.meta.as_ref()?.parent_slot).filter(|open| open.meta.is_some()) {
            (slot, oldest) = (oldest.meta.as_ref()?.parent_slot, parent);
        }
        // Transactions can follow the block's metadata.
        if (oldest.transactions.len() as u64) < oldest.meta.as_ref()?.executed_transaction_count {
            return None;
        }
        (self.open, self.published_slot) = (self.open.split_off(&slot), slot);
        let OpenSlot { accounts, transactions, meta, .. } = self.open.remove(&slot)?;
        Some(Block { accounts: accounts.into_values().collect(), transactions, meta: meta? })
    }
}

#[derive(Debug, Default)]
struct Plugin {
    slots: Mutex<Slots>,
    server: Server,
    runtime: Option<Runtime>,
}

impl Plugin {
    fn update_slot(&self, slot: u64, update: impl FnOnce(&mut OpenSlot)) -> agave::Result<()> {
        let mut slots = self.slots.lock().unwrap();
        if slot > slots.published_slot {
            update(slots.open.entry(slot).or_default());
            while let Some(block) = slots.take_next_block() {
                self.server.publish_block(block, STORED_BLOCK_COUNT, |_| {});
            }
        }
        Ok(())
    }
}

fn convert_all<T: AsRef<[u8]>>(values: &[T]) -> Vec<Vec<u8>> {
    values.iter().map(|value| value.as_ref().to_vec()).collect()
}

impl GeyserPlugin for Plugin {
    fn name(&self) -> &'static str {
        "geyser-test-plugin"
    }

    fn on_load(&mut self, config_path: &str, _is_reload: bool) -> agave::Result<()> {
        let config: serde_json::Value = serde_json::from_slice(&std::fs::read(config_path)?).unwrap_or_default();
        let msg = format!("{config_path} has no grpc.address");
        let address =
            config["grpc"]["address"].as_str().ok_or(agave::GeyserPluginError::ConfigFileReadError { msg })?;
        let listener = std::net::TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let _context = runtime.enter();
        runtime.spawn(self.server.clone().serve(listener.try_into()?));
        self.runtime = Some(runtime);
        Ok(())
    }

    fn on_unload(&mut self) {
        self.server.disconnect_subscribers(&tonic::Status::unavailable("the validator is stopping"));
    }

    fn update_account(&self, account: ReplicaAccountInfoVersions, slot: u64, is_startup: bool) -> agave::Result<()> {
        let (ReplicaAccountInfoVersions::V0_0_3(account), false) = (account, is_startup) else { return Ok(()) };
        let account = SubscribeUpdateAccountInfo {
            pubkey: account.pubkey.to_vec(),
            lamports: account.lamports,
            owner: account.owner.to_vec(),
            executable: account.executable,
            rent_epoch: account.rent_epoch,
            data: account.data.to_vec(),
            write_version: account.write_version,
            txn_signature: account.txn.map(|transaction| transaction.signature().as_ref().to_vec()),
        };
        self.update_slot(slot, |open| {
            if open.accounts.get(&account.pubkey).is_none_or(|known| known.write_version <= account.write_version) {
                open.accounts.insert(account.pubkey.clone(), account);
            }
        })
    }

    fn notify_transaction(&self, transaction: ReplicaTransactionInfoVersions, slot: u64) -> agave::Result<()> {
        let ReplicaTransactionInfoVersions::V0_0_3(info) = transaction else { return Ok(()) };
        let (transaction, meta) = (info.transaction, info.transaction_status_meta);
        let message =
            Message { account_keys: convert_all(transaction.message.static_account_keys()), ..Default::default() };
        let info = SubscribeUpdateTransactionInfo {
            signature: info.signature.as_ref().to_vec(),
            is_vote: info.is_vote,
            index: info.index as u64,
            transaction: Some(Transaction { signatures: convert_all(&transaction.signatures), message: Some(message) }),
            meta: Some(TransactionStatusMeta {
                fee: meta.fee,
                pre_balances: meta.pre_balances.clone(),
                post_balances: meta.post_balances.clone(),
                loaded_writable_addresses: convert_all(&meta.loaded_addresses.writable),
                loaded_readonly_addresses: convert_all(&meta.loaded_addresses.readonly),
                ..Default::default()
            }),
        };
        self.update_slot(slot, |open| open.transactions.push(info))
    }

    fn notify_block_metadata(&self, block: ReplicaBlockInfoVersions) -> agave::Result<()> {
        let ReplicaBlockInfoVersions::V0_0_4(info) = block else { return Ok(()) };
        let meta = SubscribeUpdateBlockMeta {
            slot: info.slot,
            blockhash: info.blockhash.into(),
            block_time: info.block_time.map(|timestamp| UnixTimestamp { timestamp }),
            block_height: info.block_height.map(|block_height| BlockHeight { block_height }),
            parent_slot: info.parent_slot,
            parent_blockhash: info.parent_blockhash.into(),
            executed_transaction_count: info.executed_transaction_count,
            ..Default::default()
        };
        self.update_slot(info.slot, |open| open.meta = Some(meta))
    }

    fn update_slot_status(&self, slot: u64, _parent: Option<u64>, status: &agave::SlotStatus) -> agave::Result<()> {
        self.update_slot(slot, |open| match status {
            agave::SlotStatus::Confirmed | agave::SlotStatus::Rooted => open.is_confirmed = true,
            agave::SlotStatus::CreatedBank => self.server.publish_status(slot, SlotStatus::SlotCreatedBank),
            agave::SlotStatus::Dead(_) => self.server.publish_status(slot, SlotStatus::SlotDead),
            _ => {}
        })
    }

    fn transaction_notifications_enabled(&self) -> bool {
        true
    }
}

#[unsafe(no_mangle)]
#[allow(improper_ctypes_definitions)]
pub extern "C" fn _create_plugin() -> *mut dyn GeyserPlugin {
    Box::into_raw(Box::<Plugin>::default())
}

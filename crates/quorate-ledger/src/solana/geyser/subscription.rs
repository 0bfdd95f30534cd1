//! One `Subscribe` call, whose updates are grouped into consecutive confirmed blocks.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::time::Duration;

use futures::channel::mpsc;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use quorate_transaction::{Address, Hash};
use quorate_types::Slot;
use reqwest::Url;
use reqwest::header::HeaderMap;
use tonic::metadata::MetadataMap;
use tonic::{Request, Status, Streaming};
use yellowstone_grpc_proto::geyser::geyser_client::GeyserClient;
use yellowstone_grpc_proto::geyser::subscribe_update::UpdateOneof;
use yellowstone_grpc_proto::geyser::{
    CommitmentLevel, SlotStatus, SubscribeRequest, SubscribeRequestFilterSlots, SubscribeRequestPing, SubscribeUpdate,
    SubscribeUpdateAccount, SubscribeUpdateAccountInfo, SubscribeUpdateBlockMeta, SubscribeUpdateSlot,
    SubscribeUpdateTransaction, SubscribeUpdateTransactionInfo,
};

use crate::solana::http_defaults::{CONNECT_TIMEOUT, create_headers, get_tls_config};
use crate::solana::redaction::{describe_url, redact_message};
use crate::solana::resolver::CachingResolver;
use crate::solana::rpc::CallError;
use crate::solana::tip::{Bank, Position};

/// A subscription ends if its server sends no block for this long.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// An account has at most 10 MiB of data.
const MAX_UPDATE_BYTES: usize = 11 << 20;
/// A server sends a block's updates at once, and ends a subscription that does not take them.
const RECEIVE_WINDOW_BYTES: u32 = 16 << 20;

#[derive(Debug, thiserror::Error)]
pub(super) enum StreamError {
    /// The server was not reached, or has stopped sending. It may still be able to replay the missed blocks.
    #[error("{0}")]
    Unavailable(String),
    /// The server has ended the subscription with an error, or left out blocks.
    #[error("{0}")]
    Interrupted(String),
    /// The blocks so far may have been wrong.
    #[error("{0}")]
    Inconsistent(String),
}

impl From<Status> for StreamError {
    fn from(status: Status) -> Self {
        match std::error::Error::source(&status) {
            Some(cause) => Self::Unavailable(CallError::from_cause(cause).to_string()),
            None if status.code() == tonic::Code::Unavailable => Self::Unavailable(status.message().to_owned()),
            None => Self::Interrupted(format!("{:?}: {}", status.code(), status.message())),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct BlockHeader {
    pub position: Position,
    pub blockhash: Hash,
    pub parent_slot: Slot,
    pub previous_blockhash: Hash,
    pub time_ms: u64,
}

impl BlockHeader {
    fn parse(meta: &SubscribeUpdateBlockMeta) -> Option<Self> {
        Some(Self {
            position: Position { solana_slot: meta.slot, height: meta.block_height?.block_height },
            blockhash: meta.blockhash.parse().ok()?,
            parent_slot: meta.parent_slot,
            previous_blockhash: meta.parent_blockhash.parse().ok()?,
            time_ms: u64::try_from(meta.block_time?.timestamp).ok()?.saturating_mul(1000),
        })
    }

    /// Returns whether the chain of `bank` has this block and its parent at their heights.
    pub fn is_on_chain(&self, bank: &Bank) -> bool {
        let height = self.position.height;
        bank.find_blockhash(height) == Some(self.blockhash)
            && height.checked_sub(1).and_then(|height| bank.find_blockhash(height)) == Some(self.previous_blockhash)
    }
}

/// The updates of one slot that pass a subscription's filters.
#[derive(Default)]
pub(super) struct BlockContent {
    /// The last write of each account.
    pub accounts: HashMap<Address, SubscribeUpdateAccountInfo>,
    pub transactions: Vec<SubscribeUpdateTransactionInfo>,
    /// The banks that the validator has created for the slot, and whether one has failed.
    bank_count: usize,
    is_dead: bool,
}

pub(in crate::solana) struct GeyserServer {
    url: Url,
    origin: hyper::Uri,
    headers: HeaderMap,
    secrets: Vec<String>,
    connector: HttpsConnector<HttpConnector<CachingResolver>>,
}

impl GeyserServer {
    pub fn new(url: Url, headers: &BTreeMap<String, String>) -> io::Result<Self> {
        let mut connector = HttpConnector::new_with_resolver(CachingResolver::default());
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let builder = HttpsConnectorBuilder::new().with_tls_config(get_tls_config()?).https_or_http();
        Ok(Self {
            origin: (describe_url(&url) + url.path().trim_end_matches('/')).parse().map_err(io::Error::other)?,
            headers: create_headers(&url, headers)?,
            secrets: headers.values().cloned().collect(),
            connector: builder.enable_http2().wrap_connector(connector),
            url,
        })
    }

    /// Returns a message for the operator, without what the server may have quoted of its URL or headers.
    pub(super) fn describe_error(&self, stream_name: &str, error: &StreamError) -> String {
        let cause = redact_message(&error.to_string(), &self.url, &self.secrets);
        format!("the {stream_name} stream of {} failed: {cause}", describe_url(&self.url))
    }

    /// Subscribes on a new connection to the `filters` of accounts and transactions, and waits for the first block. Its
    /// content is discarded, because the filters may have started in the middle of it.
    pub(super) async fn subscribe(&self, filters: SubscribeRequest) -> Result<BlockStream, StreamError> {
        let statuses = SubscribeRequestFilterSlots { filter_by_commitment: Some(false), interslot_updates: Some(true) };
        let request = SubscribeRequest {
            commitment: Some(CommitmentLevel::Confirmed.into()),
            blocks_meta: [("blocks".into(), Default::default())].into(),
            slots: [("statuses".into(), statuses)].into(),
            ..filters
        };
        let (mut requests, receiver) = mpsc::channel(1);
        requests.try_send(request).expect("the channel is empty");
        let transport = Client::builder(TokioExecutor::new())
            .http2_only(true)
            .http2_initial_stream_window_size(RECEIVE_WINDOW_BYTES)
            .http2_initial_connection_window_size(RECEIVE_WINDOW_BYTES)
            .build(self.connector.clone());
        let mut client =
            GeyserClient::with_origin(transport, self.origin.clone()).max_decoding_message_size(MAX_UPDATE_BYTES);
        let call = Request::from_parts(MetadataMap::from_headers(self.headers.clone()), Default::default(), receiver);
        apply_timeout(async {
            let updates = client.subscribe(call).await?.into_inner();
            let mut updates = UpdateReader { updates, requests, open_slots: BTreeMap::new() };
            let (header, _) = updates.read_block(0).await?;
            Ok(BlockStream { updates, header })
        })
        .await
    }
}

async fn apply_timeout<T>(future: impl Future<Output = Result<T, StreamError>>) -> Result<T, StreamError> {
    let result = tokio::time::timeout(BLOCK_TIMEOUT, future).await;
    result.unwrap_or_else(|_| Err(StreamError::Unavailable(format!("no block within {BLOCK_TIMEOUT:?}"))))
}

pub(super) struct BlockStream {
    updates: UpdateReader,
    /// That of the last block.
    pub header: BlockHeader,
}

impl BlockStream {
    /// Returns the content of the child of the last block.
    pub async fn read_block(&mut self) -> Result<BlockContent, StreamError> {
        let Position { solana_slot, height } = self.header.position;
        let (header, content) = apply_timeout(self.updates.read_block(solana_slot.saturating_add(1))).await?;
        let (slot, parent) = (header.position.solana_slot, (header.parent_slot, header.previous_blockhash));
        if parent != (solana_slot, self.header.blockhash) || header.position.height.checked_sub(1) != Some(height) {
            let message = format!("the block of slot {slot} is not the child of that of slot {solana_slot}");
            return Err(StreamError::Interrupted(message));
        }
        if content.is_dead || content.bank_count > 1 {
            let message = format!("slot {slot} had several versions, whose updates cannot be told apart");
            return Err(StreamError::Inconsistent(message));
        }
        self.header = header;
        Ok(content)
    }
}

struct UpdateReader {
    updates: Streaming<SubscribeUpdate>,
    requests: mpsc::Sender<SubscribeRequest>,
    open_slots: BTreeMap<Slot, BlockContent>,
}

impl UpdateReader {
    /// Reads through the next block meta, which ends its slot. All slots before `min_slot` have ended.
    async fn read_block(&mut self, min_slot: Slot) -> Result<(BlockHeader, BlockContent), StreamError> {
        let create_error = |slot, cause| StreamError::Inconsistent(format!("an update of slot {slot} {cause}"));
        let check_slot = |slot| if slot < min_slot { Err(create_error(slot, "follows its block")) } else { Ok(slot) };
        loop {
            let update = self.updates.message().await?;
            match update.ok_or_else(|| StreamError::Unavailable("the server has closed it".into()))?.update_oneof {
                Some(UpdateOneof::Account(SubscribeUpdateAccount { account, slot, is_startup: false, .. })) => {
                    let parsed = account.and_then(|info| Some((parse_address(&info.pubkey)?, info)));
                    let (address, info) = parsed.ok_or_else(|| create_error(slot, "has no valid account"))?;
                    let accounts = &mut self.open_slots.entry(check_slot(slot)?).or_default().accounts;
                    if accounts.get(&address).is_none_or(|known| known.write_version <= info.write_version) {
                        accounts.insert(address, info);
                    }
                }
                Some(UpdateOneof::Transaction(SubscribeUpdateTransaction { transaction, slot, .. })) => {
                    let info = transaction.ok_or_else(|| create_error(slot, "has no transaction"))?;
                    self.open_slots.entry(check_slot(slot)?).or_default().transactions.push(info);
                }
                // A server that numbers its banks sends only the updates of the confirmed one.
                Some(UpdateOneof::Slot(update @ SubscribeUpdateSlot { slot, bank_id: None, .. }))
                    if slot >= min_slot =>
                {
                    let content = self.open_slots.entry(slot).or_default();
                    content.bank_count += usize::from(update.status() == SlotStatus::SlotCreatedBank);
                    content.is_dead |= update.status() == SlotStatus::SlotDead;
                }
                Some(UpdateOneof::BlockMeta(meta)) => {
                    let slot = check_slot(meta.slot)?;
                    let header =
                        BlockHeader::parse(&meta).ok_or_else(|| create_error(slot, "has an invalid header"))?;
                    self.open_slots = self.open_slots.split_off(&slot);
                    return Ok((header, self.open_slots.remove(&slot).unwrap_or_default()));
                }
                // Load balancers close a stream on which the client is silent.
                Some(UpdateOneof::Ping(_)) => {
                    let ping = Some(SubscribeRequestPing { id: 1 });
                    _ = self.requests.try_send(SubscribeRequest { ping, ..SubscribeRequest::default() });
                }
                _ => {}
            }
        }
    }
}

pub(super) fn parse_address(bytes: &[u8]) -> Option<Address> {
    bytes.try_into().ok().map(Address::new_from_array)
}

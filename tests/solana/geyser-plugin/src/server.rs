//! Yellowstone's `Subscribe` call at the confirmed commitment, with the filters that executors use.
//!
//! The tests of `quorate-ledger` include this file, and publish scripted blocks.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex};

use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tonic::transport::server::TcpIncoming;
use tonic::{Request, Response, Status, Streaming};
use yellowstone_grpc_proto::geyser::subscribe_request_filter_accounts_filter::Filter;
use yellowstone_grpc_proto::geyser::subscribe_request_filter_accounts_filter_memcmp::Data;
use yellowstone_grpc_proto::geyser::subscribe_update::UpdateOneof;
use yellowstone_grpc_proto::prelude::*;

/// A subscriber with more unsent updates gets an error, as from the upstream server.
const QUEUE_CAPACITY: usize = 100_000;

type Reply<T> = Result<Response<T>, Status>;
type Updates<T> = ReceiverStream<Result<T, Status>>;

#[derive(Clone, Debug, Default)]
pub struct Block {
    pub accounts: Vec<SubscribeUpdateAccountInfo>,
    pub transactions: Vec<SubscribeUpdateTransactionInfo>,
    pub meta: SubscribeUpdateBlockMeta,
}

#[derive(Debug)]
struct Subscriber {
    request: SubscribeRequest,
    /// The bytes of each address in `request`.
    addresses: HashMap<String, Vec<u8>>,
    sender: mpsc::Sender<Result<SubscribeUpdate, Status>>,
}

#[derive(Debug, Default)]
struct State {
    subscribers: Vec<Subscriber>,
    stored_blocks: VecDeque<Block>,
}

#[derive(Clone, Debug, Default)]
pub struct Server(Arc<Mutex<State>>);

impl Server {
    pub async fn serve(self, listener: TcpListener) {
        let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
        let service = geyser_server::GeyserServer::new(self);
        tonic::transport::Server::builder().serve_with_incoming(service, incoming).await.unwrap();
    }

    /// Sends `block`, and keeps the newest `stored_count` blocks for replays. `edit_updates` changes what each present
    /// subscriber gets.
    pub fn publish_block(&self, block: Block, stored_count: usize, edit_updates: impl Fn(&mut Vec<SubscribeUpdate>)) {
        let mut state = self.0.lock().unwrap();
        state.subscribers.retain(|subscriber| {
            let mut updates = subscriber.select_updates(&block);
            edit_updates(&mut updates);
            subscriber.send_updates(updates)
        });
        state.stored_blocks.push_back(block);
        let excess_count = state.stored_blocks.len().saturating_sub(stored_count);
        state.stored_blocks.drain(..excess_count);
    }

    pub fn publish_status(&self, slot: u64, status: SlotStatus) {
        let update = UpdateOneof::Slot(SubscribeUpdateSlot { slot, status: status.into(), ..Default::default() });
        self.0.lock().unwrap().subscribers.retain(|subscriber| {
            let names = select_names(&subscriber.request.slots, |filter| filter.interslot_updates());
            subscriber.send_updates(create_update(names, || update.clone()))
        });
    }

    /// Ends every subscription with `status`.
    pub fn disconnect_subscribers(&self, status: &Status) {
        for subscriber in self.0.lock().unwrap().subscribers.drain(..) {
            _ = subscriber.sender.try_send(Err(status.clone()));
        }
    }
}

fn select_names<T>(filters: &HashMap<String, T>, is_match: impl Fn(&T) -> bool) -> Vec<String> {
    filters.iter().filter(|(_, filter)| is_match(filter)).map(|(name, _)| name.clone()).collect()
}

fn create_update(filters: Vec<String>, create_content: impl FnOnce() -> UpdateOneof) -> Option<SubscribeUpdate> {
    (!filters.is_empty()).then(|| SubscribeUpdate { filters, update_oneof: Some(create_content()), created_at: None })
}

impl Subscriber {
    fn has_address(&self, texts: &[String], address: &[u8]) -> bool {
        texts.is_empty() || texts.iter().any(|text| self.addresses[text] == address)
    }

    fn is_selected(&self, filter: &SubscribeRequestFilterAccounts, account: &SubscribeUpdateAccountInfo) -> bool {
        self.has_address(&filter.account, &account.pubkey)
            && self.has_address(&filter.owner, &account.owner)
            && filter.filters.iter().all(|condition| match &condition.filter {
                Some(Filter::Datasize(size)) => account.data.len() as u64 == *size,
                Some(Filter::Memcmp(SubscribeRequestFilterAccountsFilterMemcmp {
                    offset,
                    data: Some(Data::Bytes(bytes)),
                })) => account.data.get(*offset as usize..).is_some_and(|data| data.starts_with(bytes)),
                _ => false,
            })
    }

    fn slice_data(&self, data: &[u8]) -> Vec<u8> {
        let get_slice = |slice: &SubscribeRequestAccountsDataSlice| {
            data.get(slice.offset as usize..(slice.offset + slice.length) as usize).unwrap_or_default()
        };
        match &self.request.accounts_data_slice[..] {
            [] => data.to_vec(),
            slices => slices.iter().flat_map(get_slice).copied().collect(),
        }
    }

    fn select_updates(&self, Block { accounts, transactions, meta }: &Block) -> Vec<SubscribeUpdate> {
        let slot = meta.slot;
        let accounts = accounts.iter().filter_map(|account| {
            create_update(select_names(&self.request.accounts, |filter| self.is_selected(filter, account)), || {
                let account = SubscribeUpdateAccountInfo { data: self.slice_data(&account.data), ..account.clone() };
                UpdateOneof::Account(SubscribeUpdateAccount { account: Some(account), slot, ..Default::default() })
            })
        });
        let transactions = transactions.iter().filter_map(|info| {
            let (message, meta) = (info.transaction.as_ref()?.message.as_ref()?, info.meta.as_ref()?);
            let keys = [&message.account_keys, &meta.loaded_writable_addresses, &meta.loaded_readonly_addresses];
            let names = select_names(&self.request.transactions, |filter| {
                keys.into_iter().flatten().any(|key| self.has_address(&filter.account_include, key))
            });
            create_update(names, || {
                UpdateOneof::Transaction(SubscribeUpdateTransaction {
                    transaction: Some(info.clone()),
                    slot,
                    bank_id: 0,
                })
            })
        });
        let end =
            create_update(select_names(&self.request.blocks_meta, |_| true), || UpdateOneof::BlockMeta(meta.clone()));
        accounts.chain(transactions).chain(end).collect()
    }

    /// Returns false if the subscriber has left, or has not kept up.
    fn send_updates(&self, updates: impl IntoIterator<Item = SubscribeUpdate>) -> bool {
        updates.into_iter().all(|update| {
            let has_capacity = self.sender.capacity() > 1;
            let message = if has_capacity { Ok(update) } else { Err(Status::internal("the subscriber has lagged")) };
            self.sender.try_send(message).is_ok() && has_capacity
        })
    }
}

fn reject_call<T>() -> Reply<T> {
    Err(Status::unimplemented("only Subscribe is implemented"))
}

#[tonic::async_trait]
#[rustfmt::skip]
impl geyser_server::Geyser for Server {
    type SubscribeStream = Updates<SubscribeUpdate>;
    type SubscribeDeshredStream = Updates<SubscribeUpdateDeshred>;
    type SubscribeGossipStream = Updates<SubscribeUpdateGossip>;

    async fn subscribe(&self, call: Request<Streaming<SubscribeRequest>>) -> Reply<Self::SubscribeStream> {
        let request = call.into_inner().message().await?.ok_or(Status::invalid_argument("no request"))?;
        self.add_subscriber(request).map(Response::new)
    }

    async fn subscribe_deshred(&self, _: Request<Streaming<SubscribeDeshredRequest>>) -> Reply<Self::SubscribeDeshredStream> { reject_call() }
    async fn subscribe_gossip(&self, _: Request<SubscribeGossipRequest>) -> Reply<Self::SubscribeGossipStream> { reject_call() }
    async fn subscribe_replay_info(&self, _: Request<SubscribeReplayInfoRequest>) -> Reply<SubscribeReplayInfoResponse> { reject_call() }
    async fn ping(&self, _: Request<PingRequest>) -> Reply<PongResponse> { reject_call() }
    async fn get_latest_blockhash(&self, _: Request<GetLatestBlockhashRequest>) -> Reply<GetLatestBlockhashResponse> { reject_call() }
    async fn get_block_height(&self, _: Request<GetBlockHeightRequest>) -> Reply<GetBlockHeightResponse> { reject_call() }
    async fn get_slot(&self, _: Request<GetSlotRequest>) -> Reply<GetSlotResponse> { reject_call() }
    async fn is_blockhash_valid(&self, _: Request<IsBlockhashValidRequest>) -> Reply<IsBlockhashValidResponse> { reject_call() }
    async fn get_version(&self, _: Request<GetVersionRequest>) -> Reply<GetVersionResponse> { reject_call() }
}

impl Server {
    fn add_subscriber(&self, request: SubscribeRequest) -> Result<Updates<SubscribeUpdate>, Status> {
        if request.commitment() != CommitmentLevel::Confirmed {
            return Err(Status::invalid_argument("only the confirmed commitment is implemented"));
        }
        let account_texts = request.accounts.values().flat_map(|filter| filter.account.iter().chain(&filter.owner));
        let texts = account_texts.chain(request.transactions.values().flat_map(|filter| &filter.account_include));
        let addresses = texts.map(|text| Some((text.clone(), bs58::decode(text).into_vec().ok()?)));
        let addresses = addresses.collect::<Option<_>>().ok_or(Status::invalid_argument("an address is not base58"))?;
        let (sender, receiver) = mpsc::channel(QUEUE_CAPACITY);
        let (subscriber, mut state) = (Subscriber { request, addresses, sender }, self.0.lock().unwrap());
        let from_slot = subscriber.request.from_slot;
        if from_slot.is_some_and(|slot| state.stored_blocks.front().is_none_or(|block| slot < block.meta.slot)) {
            return Err(Status::out_of_range("from_slot precedes the stored blocks"));
        }
        let mut blocks =
            state.stored_blocks.iter().filter(|block| from_slot.is_some_and(|slot| block.meta.slot >= slot));
        if blocks.all(|block| subscriber.send_updates(subscriber.select_updates(block))) {
            state.subscribers.push(subscriber);
        }
        Ok(ReceiverStream::new(receiver))
    }
}

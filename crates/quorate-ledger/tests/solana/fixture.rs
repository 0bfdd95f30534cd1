//! A scripted node, and a connection to it.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Json, Router};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parking_lot::Mutex;
use quorate_ledger::{ChainFeed, LedgerError, LinkStatus, SolanaConnection, SolanaSettings, SubmissionLink};
use quorate_transaction::programs::CLOCK_SYSVAR;
use quorate_transaction::{Account, Address, Hash, RENT_SYSVAR, encode_intent_address};
use quorate_types::{IntentKey, Slot};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

pub const WATCHED: Address = Address::new_from_array([9; 32]);
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// The chain halts for 5,000 slots after this block.
pub const LONG_SKIP_HEIGHT: Slot = 10_000;

/// Every third slot is skipped.
pub fn convert_to_slot(height: Slot) -> Slot {
    1000 + height * 3 / 2 + if height > LONG_SKIP_HEIGHT { 5_000 } else { 0 }
}

pub fn convert_to_time_s(height: Slot) -> u64 {
    1_800_000_000 + height / 5
}

pub fn wait_until(mut is_reached: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_reached() {
        assert!(Instant::now() < deadline, "the condition was not reached within {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Returns a block's entry for a successful transaction.
pub fn create_entry(fee_payer: Address, key: IntentKey, signature: [u8; 64]) -> Value {
    let keys = [fee_payer, encode_intent_address(key)];
    let keys = keys.map(|address| json!({"pubkey": address.to_string(), "source": "transaction"}));
    let transaction = json!({"signatures": [bs58::encode(signature).into_string()], "accountKeys": keys});
    json!({"transaction": transaction, "meta": {"err": null, "fee": 5000}})
}

#[derive(Default)]
pub struct Chain {
    pub genesis_hash: Hash,
    pub confirmed_height: Slot,
    pub finalized_height: Slot,
    /// Each request for `WATCHED` adds a confirmed and a finalized block.
    pub advances_with_polls: bool,
    /// `getLatestBlockhash` reports this finalized block instead.
    pub reported_final_height: Option<Slot>,
    /// The node calls these blocks skipped, as after a restart from a snapshot.
    pub missing_heights: Vec<Slot>,
    /// The node has not stored the times of these blocks.
    pub undated_heights: Vec<Slot>,
    /// `getBlock` adds 10,000,000 to the height of this block.
    pub misnumbered_height: Option<Slot>,
    /// The rent is a tenth from this block on.
    pub low_rent_height: Option<Slot>,
    /// Changes every blockhash.
    pub fork: u8,
    /// The address index lacks the transactions of these blocks.
    pub unindexed_heights: Vec<Slot>,
    /// The entries of a page of the address index. `None`: two.
    pub page_length: Option<usize>,
    pub transactions: BTreeMap<Slot, Vec<Value>>,
    pub accounts: BTreeMap<String, Account>,
    /// The QUIC address of the only leader.
    pub leader_address: Option<SocketAddr>,
    pub fees: Vec<u64>,
    /// What `getHealth` reports.
    pub lag_slots: Slot,
    pub lacks_health: bool,
    pub lacks_program_accounts: bool,
    /// `getLatestBlockhash` and `getEpochInfo` add this to the height.
    pub height_error: i64,
    /// `getEpochInfo` adds this to the slot.
    pub slot_error: Slot,
    /// Each reply's context adds this to the slot.
    pub context_error: Slot,
    /// Each request waits this long.
    pub delay: Duration,
    /// A request that starts with this method gets no response.
    pub hanging_method: Option<&'static str>,
    /// A call for the block of this slot gets no response.
    pub hanging_slot: Option<Slot>,
    /// Every request with this period fails.
    pub failure_period: Option<usize>,
    /// The request that raises `request_count` to this value fails.
    pub failed_request: Option<usize>,
    /// The first method of each request that has arrived.
    pub first_methods: Vec<Value>,
    /// The status of a failed request. `None`: 503.
    pub failure_status: Option<StatusCode>,
    /// The next call of each method in turn gets this in place of its reply, as `{"result": ...}` or `{"error": ...}`.
    /// Probes get none.
    pub scripted_replies: VecDeque<(&'static str, Value)>,
    pub request_count: usize,
    /// Each call that was answered.
    pub calls: Vec<Value>,
}

impl Chain {
    pub fn get_hash(&self, height: Slot) -> Hash {
        let mut bytes = [self.fork; 32];
        bytes[..8].copy_from_slice(&height.to_le_bytes());
        Hash::new_from_array(bytes)
    }

    /// Returns the slot of each call for a block's transactions.
    pub fn list_fetched_slots(&self) -> Vec<Slot> {
        let calls = self.calls.iter().filter(|call| call["params"][1]["transactionDetails"] == "accounts");
        calls.map(|call| call["params"][0].as_u64().unwrap()).collect()
    }

    fn describe_account(&self, address: &str, height: Slot, options: &Value) -> Value {
        let account = if address == CLOCK_SYSVAR.to_string() {
            Account::from_data(WATCHED, [&[0; 32][..], &convert_to_time_s(height).to_le_bytes()].concat())
        } else if address == RENT_SYSVAR.to_string() {
            let rate: u64 = if self.low_rent_height.is_some_and(|first| height >= first) { 696 } else { 6_960 };
            Account::from_data(WATCHED, [rate.to_le_bytes(), 1_f64.to_le_bytes()].concat())
        } else if address.starts_with("Sysvar") {
            let entries = (0..150).flat_map(|age| [self.get_hash(height - age).as_ref(), &[0; 8]].concat());
            Account::from_data(WATCHED, 150_u64.to_le_bytes().into_iter().chain(entries).collect())
        } else {
            self.accounts.get(address).cloned().unwrap_or(Account { lamports: height, ..Account::default() })
        };
        let length = options["dataSlice"]["length"].as_u64().map_or(usize::MAX, |length| length as usize);
        let data = [BASE64_STANDARD.encode(&account.data[..length.min(account.data.len())]), "base64".into()];
        json!({"lamports": account.lamports, "owner": account.owner.to_string(), "data": data})
    }

    fn answer_call(&self, method: &str, parameters: &Value) -> Result<Value, Value> {
        let options = parameters.as_array().unwrap().last().unwrap_or_default();
        let reported_final_height = self.reported_final_height.filter(|_| method == "getLatestBlockhash");
        let final_height = reported_final_height.unwrap_or(self.finalized_height);
        let tip = if options["commitment"] == "finalized" { final_height } else { self.confirmed_height };
        let reported_height = tip.saturating_add_signed(self.height_error);
        let context_slot = convert_to_slot(tip) + self.context_error;
        let add_context = |value: Value| json!({"context": {"slot": context_slot}, "value": value});
        if options["minContextSlot"].as_u64() > Some(convert_to_slot(tip)) {
            return Err(json!({"code": -32016, "message": "Minimum context slot has not been reached"}));
        }
        Ok(match method {
            "getGenesisHash" => self.genesis_hash.to_string().into(),
            "getHealth" if self.lag_slots > 0 => {
                return Err(json!({"code": -32005, "message": "behind", "data": {"numSlotsBehind": self.lag_slots}}));
            }
            "getHealth" if self.lacks_health => return Err(json!({"code": -32601, "message": "Method not found"})),
            "getHealth" => "ok".into(),
            "getClusterNodes" => json!([{"pubkey": WATCHED.to_string(), "tpuQuic": self.leader_address}]),
            "getSlotLeaders" => vec![WATCHED.to_string(); 512].into(),
            "simulateTransaction" => add_context(json!({"err": null, "unitsConsumed": 150})),
            "sendTransaction" => "signature".into(),
            "getMaxShredInsertSlot" => 0.into(),
            "getEpochInfo" => {
                json!({"absoluteSlot": convert_to_slot(tip) + self.slot_error, "blockHeight": reported_height})
            }
            "getLatestBlockhash" => add_context(
                json!({"blockhash": self.get_hash(tip).to_string(), "lastValidBlockHeight": reported_height + 150}),
            ),
            "getRecentPrioritizationFees" => {
                (0..).zip(&self.fees).map(|(slot, fee)| json!({"slot": slot, "prioritizationFee": fee})).collect()
            }
            "getMultipleAccounts" => {
                let addresses = parameters[0].as_array().unwrap().iter();
                assert!(addresses.len() <= 100, "a node reads at most 100 accounts in a call");
                add_context(
                    addresses.map(|address| self.describe_account(address.as_str().unwrap(), tip, options)).collect(),
                )
            }
            "getProgramAccounts" if self.lacks_program_accounts => {
                return Err(json!({"code": -32010, "message": "excluded from account secondary indexes"}));
            }
            // It ignores the filters, which the connection applies again.
            "getProgramAccounts" => {
                let accounts = self.accounts.iter().filter(|(_, account)| parameters[0] == account.owner.to_string());
                let describe_entry = |address: &String| json!({"pubkey": address, "account": self.describe_account(address, tip, options)});
                add_context(accounts.map(|(address, _)| describe_entry(address)).collect())
            }
            "getSignatureStatuses" => {
                let find_status = |signature: &Value| {
                    self.transactions.range(..=tip).find_map(|(&height, entries)| {
                        let entry = entries.iter().find(|entry| entry["transaction"]["signatures"][0] == *signature)?;
                        let (slot, error) = (convert_to_slot(height), &entry["meta"]["err"]);
                        Some(json!({"slot": slot, "err": error, "confirmationStatus": "confirmed"}))
                    })
                };
                add_context(parameters[0].as_array().unwrap().iter().map(find_status).collect())
            }
            "getBlocks" => {
                let slots = (1..=tip).filter(|height| !self.missing_heights.contains(height)).map(convert_to_slot);
                slots.filter(|&slot| (parameters[0].as_u64()..=parameters[1].as_u64()).contains(&Some(slot))).collect()
            }
            "getSignaturesForAddress" => {
                let is_listed = |&(height, entries): &(&Slot, &Vec<Value>)| {
                    !self.unindexed_heights.contains(height)
                        && !self.missing_heights.contains(height)
                        && json!(entries).to_string().contains(parameters[0].as_str().unwrap())
                };
                // A height stands for a signature.
                let end_height = options["before"].as_str().map_or(tip + 1, |text| text.parse().unwrap());
                let heights =
                    self.transactions.range(..end_height).rev().filter(is_listed).take(self.page_length.unwrap_or(2));
                heights
                    .map(|(height, _)| json!({"signature": height.to_string(), "slot": convert_to_slot(*height)}))
                    .collect()
            }
            "getTransaction" => {
                let height = parameters[0].as_str().unwrap().parse().unwrap();
                json!({"transaction": [self.transactions[&height][0]["bytes"], "base64"]})
            }
            "getBlock" => {
                let slot = parameters[0].as_u64().unwrap();
                let height = (1..=tip).find(|&height| convert_to_slot(height) == slot);
                let height = height.filter(|height| !self.missing_heights.contains(height));
                let height = height.ok_or(json!({"code": -32007, "message": "skipped or missing"}))?;
                json!({
                    "blockHeight": height + if self.misnumbered_height == Some(height) { 10_000_000 } else { 0 },
                    "blockTime": (!self.undated_heights.contains(&height)).then(|| convert_to_time_s(height)),
                    "parentSlot": convert_to_slot(height - 1),
                    "blockhash": self.get_hash(height).to_string(),
                    "previousBlockhash": self.get_hash(height - 1).to_string(),
                    "transactions": (options["transactionDetails"] != "none").then(|| self.transactions.get(&height).cloned().unwrap_or_default()),
                })
            }
            _ => panic!("unexpected method={method}"),
        })
    }
}

type SharedChain = Arc<Mutex<Chain>>;

async fn answer_batch(
    State(chain): State<SharedChain>,
    Json(calls): Json<Vec<Value>>,
) -> Result<Json<Value>, StatusCode> {
    chain.lock().first_methods.push(calls[0]["method"].clone());
    let is_hanging_slot = chain.lock().hanging_slot.is_some_and(|slot| calls[0]["params"][0] == slot);
    if is_hanging_slot || chain.lock().hanging_method.is_some_and(|method| calls[0]["method"] == method) {
        std::future::pending::<()>().await;
    }
    let delay = chain.lock().delay;
    if !delay.is_zero() {
        tokio::time::sleep(delay).await;
    }
    let mut chain = chain.lock();
    chain.request_count += 1;
    if chain.advances_with_polls && calls[0]["params"][0][0] == WATCHED.to_string() {
        chain.confirmed_height += 1;
        chain.finalized_height += 1;
    }
    if chain.failed_request == Some(chain.request_count)
        || chain.failure_period.is_some_and(|period| chain.request_count.is_multiple_of(period))
    {
        return Err(chain.failure_status.unwrap_or(StatusCode::SERVICE_UNAVAILABLE));
    }
    if let Some((_, mut reply)) = chain.scripted_replies.pop_front_if(|(method, _)| calls[0]["method"] == *method) {
        reply["id"] = 0.into();
        let genesis_reply = calls.get(1).map(|_| json!({"id": 1, "result": chain.genesis_hash.to_string()}));
        return Ok(Json([reply].into_iter().chain(genesis_reply).collect()));
    }
    let answer_call = |call: &Value| match chain.answer_call(call["method"].as_str().unwrap(), &call["params"]) {
        Ok(result) => json!({"id": call["id"], "result": result}),
        Err(error) => json!({"id": call["id"], "error": error}),
    };
    let replies = calls.iter().rev().map(answer_call).collect();
    chain.calls.extend(calls);
    Ok(Json(replies))
}

pub fn create_runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}

/// Returns the server's URL, which holds a secret.
pub fn start_server(runtime: &Runtime, router: Router) -> String {
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}/?api-key=secret", listener.local_addr().unwrap());
    runtime.spawn(axum::serve(listener, router).into_future());
    url
}

pub struct Fixture {
    pub connection: SolanaConnection,
    pub chain: SharedChain,
    /// Only a fixture that starts with a fallback uses it.
    pub fallback_chain: SharedChain,
    _runtime: Runtime,
}

impl Fixture {
    pub fn start() -> Self {
        Self::start_with(|_| {})
    }

    pub fn start_with_fallback() -> Self {
        Self::start_nodes(2, |_| {})
    }

    pub fn start_with_shared_fallback() -> Self {
        Self::start_nodes(2, |settings| settings.shared_rpc_urls = settings.rpc_urls.split_off(1))
    }

    /// The connection sees the chain only after `edit_chain`.
    pub fn start_with_chain(edit_chain: impl Fn(&mut Chain)) -> Self {
        Self::start_chains(1, edit_chain, |_| {})
    }

    /// The own node fails from the start, and the shared fallback's heights are wrong by `height_error`.
    pub fn start_without_own_node(height_error: i64) -> Self {
        Self::start_with_two_chains(|own| own.failure_period = Some(1), |shared| shared.height_error = height_error)
    }

    /// Like [`Self::start_with_chain`] for an own node and a shared fallback. The connection also sends to the leaders.
    pub fn start_with_two_chains(edit_own: impl Fn(&mut Chain), edit_shared: impl Fn(&mut Chain)) -> Self {
        let is_shared = Cell::new(false);
        let edit_chain = |chain: &mut Chain| if is_shared.replace(true) { edit_shared(chain) } else { edit_own(chain) };
        Self::start_chains(2, edit_chain, |settings| {
            settings.shared_rpc_urls = settings.rpc_urls.split_off(1);
            settings.tpu_identity_seed = Some([1; 32]);
        })
    }

    pub fn start_with(edit_settings: impl FnOnce(&mut SolanaSettings)) -> Self {
        Self::start_nodes(1, edit_settings)
    }

    fn start_nodes(node_count: usize, edit_settings: impl FnOnce(&mut SolanaSettings)) -> Self {
        Self::start_chains(node_count, |_| {}, edit_settings)
    }

    fn start_chains(
        node_count: usize,
        edit_chain: impl Fn(&mut Chain),
        edit_settings: impl FnOnce(&mut SolanaSettings),
    ) -> Self {
        let create_chain = |()| {
            let mut chain = Chain { confirmed_height: 332, finalized_height: 300, ..Chain::default() };
            edit_chain(&mut chain);
            Arc::new(Mutex::new(chain))
        };
        let (chains, runtime) = ([(); 2].map(create_chain), create_runtime());
        let start_node = |chain: &SharedChain| {
            start_server(&runtime, Router::new().fallback(answer_batch).with_state(Arc::clone(chain)))
        };
        let mut settings = SolanaSettings {
            rpc_urls: chains[..node_count].iter().map(start_node).collect(),
            shared_rpc_urls: Vec::new(),
            geyser_url: None,
            max_requests_per_s: 5_000,
            slot_duration: Duration::from_millis(200),
            genesis_hash: Hash::default(),
            first_block_height: 0,
            unused_fee_payers: Vec::new(),
            rpc_headers: BTreeMap::new(),
            watched_accounts: vec![WATCHED],
            compute_unit_price: 7,
            price_percentile: 75,
            price_accounts: Vec::new(),
            tpu_identity_seed: None,
            send_endpoints: Vec::new(),
        };
        edit_settings(&mut settings);
        let [chain, fallback_chain] = chains;
        Self { connection: SolanaConnection::connect(settings).unwrap(), chain, fallback_chain, _runtime: runtime }
    }

    /// Returns the heights of the first `count` messages from `from_slot`, and the error that ends them early.
    pub fn read_heights(&self, from_slot: Slot, count: usize) -> (Vec<Slot>, Option<LedgerError>) {
        let mut heights = Vec::new();
        let result = self.connection.subscribe_blocks(from_slot).and_then(|blocks| {
            blocks.messages.take(count).try_for_each(|block| block.map(|block| heights.push(block.slot)))
        });
        (heights, result.err())
    }

    pub fn poll_link(&self) -> Result<LinkStatus, LedgerError> {
        self.connection.poll_link(&mut |_| unreachable!("Solana has no receipts"))
    }
}

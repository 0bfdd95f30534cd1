//! A scripted Yellowstone server beside the scripted node. A block goes to the stream before the node confirms it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use quorate_ledger::{Block, ChainFeed, LedgerError};
use quorate_transaction::{Account, AccountFilter, Address, PinnedState, SlotWindow, WatchRule, encode_intent_address};
use quorate_types::{IntentKey, RefusalReason, Slot};
use serde_json::json;
use tokio::runtime::Runtime;
use tonic::Status;
use yellowstone_grpc_proto::geyser::subscribe_update::UpdateOneof;
use yellowstone_grpc_proto::prelude as proto;

use crate::fixture::{Fixture, TIMEOUT, convert_to_slot, convert_to_time_s, create_entry, create_runtime, wait_until};
use crate::geyser_server::{self, Server};

const OWNER: Address = Address::new_from_array([20; 32]);
const OTHER_OWNER: Address = Address::new_from_array([21; 32]);
const FEE_PAYER: Address = Address::new_from_array([30; 32]);
const SECOND_FEE_PAYER: Address = Address::new_from_array([31; 32]);
const FEE_LAMPORTS: u64 = 5000;
/// The first byte of the accounts that the rule selects.
const TAG: u8 = 1;

type Updates = Vec<proto::SubscribeUpdate>;
type Messages<T> = Box<dyn Iterator<Item = Result<T, LedgerError>> + Send>;

fn create_address(index: u32) -> Address {
    let mut bytes = [40; 32];
    bytes[..4].copy_from_slice(&index.to_le_bytes());
    Address::new_from_array(bytes)
}

fn create_signature(number: u32) -> [u8; 64] {
    std::array::from_fn(|index| number.to_le_bytes()[index % 4])
}

fn create_key(number: u32) -> IntentKey {
    IntentKey(*create_signature(number).first_chunk().unwrap())
}

fn create_account(lamports: u64) -> Account {
    Account { lamports, owner: OWNER, data: vec![TAG, 0].into() }
}

fn create_tag_rule() -> WatchRule {
    let filters = vec![AccountFilter::DataSize(2), AccountFilter::Memcmp { offset: 0, bytes: vec![TAG] }];
    WatchRule { owner: OWNER, filters }
}

fn is_transaction(update: &proto::SubscribeUpdate) -> bool {
    matches!(update.update_oneof, Some(UpdateOneof::Transaction(_)))
}

struct StreamFixture {
    node: Fixture,
    server: Server,
    stored_block_count: usize,
    /// The content of the next block.
    next_block: geyser_server::Block,
    keys: Arc<Mutex<Vec<Address>>>,
    windows: Messages<SlotWindow>,
    blocks: Messages<Block>,
    _runtime: Runtime,
}

impl StreamFixture {
    /// The chain has the accounts 0 to `account_count` of `OWNER`, each with its index plus 100 lamports.
    fn start(rules: Vec<WatchRule>, account_count: u32) -> Self {
        let (runtime, server) = (create_runtime(), Server::default());
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        runtime.spawn(server.clone().serve(listener));
        let node = Fixture::start_with(|settings| {
            settings.rpc_headers.insert(url.clone(), [("x-token".into(), "secret-token".into())].into());
            (settings.geyser_url, settings.watched_accounts) = (Some(url), Vec::new());
        });
        let accounts = (0..account_count).map(|index| (create_address(index), create_account(100 + u64::from(index))));
        let fee_payers =
            [FEE_PAYER, SECOND_FEE_PAYER].map(|key| (key, Account { lamports: 1 << 40, ..Account::default() }));
        node.chain.lock().accounts =
            accounts.chain(fee_payers).map(|(key, account)| (key.to_string(), account)).collect();
        node.connection.set_watch_rules(&rules);
        let keys = Arc::new(Mutex::new(vec![FEE_PAYER]));
        let listed_keys = Arc::clone(&keys);
        node.connection.set_key_lister(Box::new(move || listed_keys.lock().clone()));
        let windows = node.connection.subscribe_state().unwrap().messages;
        let blocks = node.connection.subscribe_blocks(333).unwrap().messages;
        let next_block = geyser_server::Block::default();
        Self { node, server, stored_block_count: 1000, next_block, keys, windows, blocks, _runtime: runtime }
    }

    fn get_height(&self) -> Slot {
        self.node.chain.lock().confirmed_height
    }

    fn count_calls(&self, method: &str) -> usize {
        self.node.chain.lock().calls.iter().filter(|call| call["method"] == method).count()
    }

    /// Adds a write to the next block, in a transaction of its own.
    fn write_account(&mut self, address: Address, account: Account) {
        let write_version = self.next_block.accounts.len() as u64;
        self.next_block.accounts.push(proto::SubscribeUpdateAccountInfo {
            pubkey: address.to_bytes().into(),
            lamports: account.lamports,
            owner: account.owner.to_bytes().into(),
            data: account.data.into(),
            write_version,
            txn_signature: Some(write_version.to_le_bytes().into()),
            ..Default::default()
        });
    }

    /// Adds the transaction of the intent `number` to the next block of the stream.
    fn stream_landing(&mut self, fee_payer: Address, number: u32) {
        let last_write = self.next_block.accounts.iter().rfind(|info| info.pubkey == fee_payer.as_ref());
        let stored_lamports = self.node.chain.lock().accounts[&fee_payer.to_string()].lamports;
        let lamports = last_write.map_or(stored_lamports, |info| info.lamports);
        self.write_account(fee_payer, Account { lamports: lamports - FEE_LAMPORTS, ..Account::default() });
        let account_keys = [fee_payer, encode_intent_address(create_key(number))].map(|key| key.to_bytes().into());
        let message = Some(proto::Message { account_keys: account_keys.into(), ..Default::default() });
        let (pre_balances, post_balances) = (vec![lamports, 0], vec![lamports - FEE_LAMPORTS, 0]);
        let meta =
            proto::TransactionStatusMeta { fee: FEE_LAMPORTS, pre_balances, post_balances, ..Default::default() };
        // A server sends a block's transactions in any order.
        self.next_block.transactions.insert(
            0,
            proto::SubscribeUpdateTransactionInfo {
                signature: create_signature(number).into(),
                index: number.into(),
                transaction: Some(proto::Transaction { signatures: vec![create_signature(number).into()], message }),
                meta: Some(meta),
                is_vote: false,
            },
        );
    }

    /// Like [`Self::stream_landing`], at the node too. An odd `number` fails.
    fn add_landing(&mut self, fee_payer: Address, number: u32) {
        self.stream_landing(fee_payer, number);
        let (mut entry, height) =
            (create_entry(fee_payer, create_key(number), create_signature(number)), self.get_height() + 1);
        entry["meta"]["err"] = json!((number % 2 == 1).then(|| json!({"InstructionError": [0, {"Custom": number}]})));
        self.node.chain.lock().transactions.entry(height).or_default().push(entry);
    }

    fn take_next_block(&mut self) -> geyser_server::Block {
        let (chain, block) = (self.node.chain.lock(), std::mem::take(&mut self.next_block));
        let height = chain.confirmed_height + 1;
        let meta = proto::SubscribeUpdateBlockMeta {
            slot: convert_to_slot(height),
            blockhash: chain.get_hash(height).to_string(),
            block_time: Some(proto::UnixTimestamp { timestamp: convert_to_time_s(height) as i64 }),
            block_height: Some(proto::BlockHeight { block_height: height }),
            parent_slot: convert_to_slot(height - 1),
            parent_blockhash: chain.get_hash(height - 1).to_string(),
            ..Default::default()
        };
        geyser_server::Block { meta, ..block }
    }

    /// The node confirms and finalizes `block`.
    fn confirm_block(&self, block: &geyser_server::Block) {
        let mut chain = self.node.chain.lock();
        chain.confirmed_height += 1;
        chain.finalized_height = chain.confirmed_height;
        for info in &block.accounts {
            let [address, owner] = [&info.pubkey, &info.owner].map(|bytes| Address::try_from(&bytes[..]).unwrap());
            chain.accounts.insert(
                address.to_string(),
                Account { lamports: info.lamports, owner, data: info.data.clone().into() },
            );
        }
    }

    fn add_edited_block(&mut self, edit_updates: impl Fn(&mut Updates)) {
        let block = self.take_next_block();
        self.server.publish_block(block.clone(), self.stored_block_count, edit_updates);
        self.confirm_block(&block);
    }

    fn add_block(&mut self) {
        self.add_edited_block(|_| {});
    }

    fn read_window(&mut self, is_expected: impl Fn(&SlotWindow) -> bool) -> SlotWindow {
        let height = self.get_height();
        let mut windows = self.windows.by_ref().map(Result::unwrap);
        windows.find(|window| window.get_newest_slot() == height && is_expected(window)).unwrap()
    }

    /// Returns the block of the node's newest height. It subscribes again after an error, as an executor does.
    fn read_block(&mut self) -> Block {
        let height = self.get_height();
        loop {
            match self.blocks.next().unwrap() {
                Ok(block) if block.slot == height => return block,
                Ok(_) => {}
                Err(_) => self.blocks = self.node.connection.subscribe_blocks(height).unwrap().messages,
            }
        }
    }

    fn has_fetched_newest_block(&self) -> bool {
        let slot = convert_to_slot(self.get_height());
        self.node.chain.lock().list_fetched_slots().contains(&slot)
    }

    /// Adds blocks until `is_reached` holds, and checks each state on the way against the node's.
    fn add_blocks_until(&mut self, mut is_reached: impl FnMut(&mut Self, &SlotWindow) -> bool) -> SlotWindow {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            assert!(Instant::now() < deadline, "problem={:?}", self.node.connection.find_problem());
            self.add_block();
            std::thread::sleep(std::time::Duration::from_millis(20));
            let window = self.read_window(|_| true);
            self.check_state(&window);
            if is_reached(self, &window) {
                return window;
            }
        }
    }

    /// Adds blocks until the newest has its accounts.
    fn wait_for_accounts(&mut self) -> SlotWindow {
        self.add_blocks_until(|_, window| window.find_incomplete_slots().is_newest_complete())
    }

    /// Adds blocks until the stream has supplied one with a landing, and so knows the balance of `FEE_PAYER`.
    fn wait_for_landings(&mut self) {
        self.add_blocks_until(|fixture, _| {
            let is_supplied = !fixture.read_block().transactions.is_empty() && !fixture.has_fetched_newest_block();
            if !is_supplied {
                fixture.add_landing(FEE_PAYER, fixture.get_height() as u32 * 100);
            }
            is_supplied
        });
    }

    /// Every account of the newest state has the node's value, or cannot be read.
    fn check_state(&self, window: &SlotWindow) {
        for (address, expected) in &self.node.chain.lock().accounts {
            match read_account(window, address.parse().unwrap()) {
                Ok(account) => assert_eq!(account, *expected, "address={address}"),
                Err(reason) => assert_ne!(reason, RefusalReason::AccountNotFound, "address={address}"),
            }
        }
    }

    fn wait_for_problem(&self, text: &str) -> String {
        let mut problem = String::new();
        wait_until(|| {
            problem = self.node.connection.find_problem().unwrap_or_default();
            problem.contains(text)
        });
        problem
    }
}

fn read_account(window: &SlotWindow, address: Address) -> Result<Account, RefusalReason> {
    PinnedState::new(window.get_newest_state(), FEE_PAYER).read_account(&address).cloned()
}

fn read_lamports(window: &SlotWindow, index: u32) -> Result<u64, RefusalReason> {
    read_account(window, create_address(index)).map(|account| account.lamports)
}

#[test]
fn state_follows_ten_thousand_accounts_that_change_during_the_snapshot() {
    let mut fixture = StreamFixture::start(vec![create_tag_rule()], 10_000);
    let mut expected = BTreeMap::from_iter((0..10_000).map(|index| (index, Ok(100 + u64::from(index)))));
    let mut write_block = |fixture: &mut StreamFixture| {
        let height = fixture.get_height() as u32;
        for (index, lamports) in [(height, 1), (height + 5000, 0), (height + 20_000, 2)] {
            fixture.write_account(create_address(index), create_account(lamports));
            expected.insert(index, Some(lamports).filter(|_| lamports > 0).ok_or(RefusalReason::AccountNotWatched));
        }
    };
    fixture.add_blocks_until(|fixture, window| {
        write_block(fixture);
        window.find_incomplete_slots().is_newest_complete()
    });
    let window = fixture.wait_for_accounts();
    assert_eq!(BTreeMap::from_iter(expected.keys().map(|&index| (index, read_lamports(&window, index)))), expected);
}

#[test]
fn account_that_stops_matching_is_not_watched() {
    let mut fixture = StreamFixture::start(vec![create_tag_rule()], 7);
    fixture.wait_for_accounts();
    let departures = [
        Account::default(),
        // Closed, and funded again in the same block.
        Account { lamports: 5, ..Account::default() },
        Account { owner: OTHER_OWNER, ..create_account(5) },
        Account { data: vec![TAG + 1, 0].into(), ..create_account(5) },
        Account { data: vec![TAG, 0, 0].into(), ..create_account(5) },
    ];
    for (index, account) in (0..).zip(departures) {
        // A server may also send a block's earlier writes, and this one matches.
        fixture.write_account(create_address(index), create_account(5));
        fixture.write_account(create_address(index), account);
    }
    fixture.write_account(create_address(5), Account::default());
    fixture.write_account(create_address(5), create_account(9));
    let window = fixture.wait_for_accounts();
    let lamports = Vec::from_iter((0..7).map(|index| read_lamports(&window, index)));
    assert_eq!(lamports, [&[Err(RefusalReason::AccountNotWatched); 5][..], &[Ok(9), Ok(106)]].concat());
}

#[test]
fn state_is_unavailable_until_the_stream_has_the_block_that_the_node_has() {
    let mut fixture = StreamFixture::start(vec![create_tag_rule()], 1);
    fixture.wait_for_accounts();
    fixture.write_account(create_address(0), create_account(7));
    let block = fixture.take_next_block();
    fixture.confirm_block(&block);
    let window = fixture.read_window(|_| true);
    assert_eq!(
        (read_lamports(&window, 0), window.find_incomplete_slots().unstreamed & 1),
        (Err(RefusalReason::PinUnavailable), 1)
    );

    fixture.server.publish_block(block, fixture.stored_block_count, |_| {});
    let window = fixture.read_window(|window| window.find_incomplete_slots().is_newest_complete());
    assert_eq!(read_lamports(&window, 0), Ok(7));
}

#[test]
fn gap_and_lag_are_replayed_or_else_followed_by_a_new_snapshot() {
    for (is_lag, can_replay) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut fixture = StreamFixture::start(vec![create_tag_rule()], 2);
        fixture.stored_block_count = if can_replay { 1000 } else { 0 };
        fixture.wait_for_accounts();
        let snapshot_count = fixture.count_calls("getProgramAccounts");
        fixture.write_account(create_address(0), create_account(7));
        fixture.write_account(create_address(1), Account::default());
        fixture.add_edited_block(Vec::clear);
        if is_lag {
            fixture.server.disconnect_subscribers(&Status::internal("lagged to send an update"));
        }
        let window = fixture.wait_for_accounts();
        assert_eq!([0, 1].map(|index| read_lamports(&window, index)), [Ok(7), Err(RefusalReason::AccountNotWatched)]);
        assert_eq!(fixture.count_calls("getProgramAccounts") == snapshot_count, can_replay, "is_lag={is_lag}");
    }
}

#[test]
fn update_that_one_subscription_omits_never_leaves_the_old_value() {
    let unfiltered_rule = WatchRule { owner: OWNER, filters: Vec::new() };
    for (rule, filter_name, expected) in [
        (unfiltered_rule.clone(), "watch-0", Ok(7)),
        (unfiltered_rule, "writes", Ok(7)),
        (create_tag_rule(), "writes", Ok(7)),
        // The account may as well have changed the data that the filter compares.
        (create_tag_rule(), "watch-0", Err(RefusalReason::AccountNotWatched)),
    ] {
        let mut fixture = StreamFixture::start(vec![rule], 1);
        fixture.wait_for_accounts();
        fixture.write_account(create_address(0), create_account(7));
        fixture.add_edited_block(|updates| updates.retain(|update| update.filters != [filter_name]));
        assert_eq!(read_lamports(&fixture.wait_for_accounts(), 0), expected, "filter_name={filter_name}");
    }
}

#[test]
fn update_after_the_end_of_its_block_causes_a_new_snapshot() {
    let mut fixture = StreamFixture::start(vec![create_tag_rule()], 1);
    fixture.wait_for_accounts();
    fixture.write_account(create_address(0), create_account(7));
    fixture.add_edited_block(|updates| updates.reverse());
    assert_eq!(read_lamports(&fixture.wait_for_accounts(), 0), Ok(7));
}

#[test]
fn block_of_another_fork_supplies_neither_accounts_nor_landings() {
    let mut fixture = StreamFixture::start(vec![create_tag_rule()], 1);
    fixture.wait_for_accounts();
    fixture.wait_for_landings();
    fixture.write_account(create_address(0), create_account(7));
    let mut abandoned = fixture.take_next_block();
    abandoned.meta.blockhash = OWNER.to_string();
    fixture.server.publish_block(abandoned, 0, |_| {});
    fixture.add_landing(FEE_PAYER, 2);
    let block = fixture.take_next_block();
    fixture.confirm_block(&block);
    assert_eq!(fixture.read_block().transactions.len(), 1);
    assert_eq!(read_lamports(&fixture.read_window(|_| true), 0), Err(RefusalReason::PinUnavailable));
    assert_eq!(read_lamports(&fixture.wait_for_accounts(), 0), Ok(100));
}

#[test]
fn slot_with_two_versions_causes_a_new_snapshot() {
    for statuses in [&[proto::SlotStatus::SlotCreatedBank; 2][..], &[proto::SlotStatus::SlotDead]] {
        let mut fixture = StreamFixture::start(vec![create_tag_rule()], 1);
        fixture.wait_for_accounts();
        let confirmed = fixture.take_next_block();
        fixture.write_account(create_address(0), create_account(7));
        let mixed = fixture.take_next_block();
        statuses.iter().for_each(|&status| fixture.server.publish_status(mixed.meta.slot, status));
        fixture.server.publish_block(mixed, fixture.stored_block_count, |_| {});
        fixture.confirm_block(&confirmed);
        assert_eq!(read_lamports(&fixture.wait_for_accounts(), 0), Ok(100));
    }
}

#[test]
fn previous_rules_serve_until_the_new_ones_have_their_snapshot() {
    let mut fixture = StreamFixture::start(vec![create_tag_rule()], 1);
    fixture.write_account(create_address(1), Account { owner: OTHER_OWNER, ..create_account(8) });
    fixture.wait_for_accounts();
    let read_both = |window: &SlotWindow| [0, 1].map(|index| read_lamports(window, index));
    fixture.node.chain.lock().lacks_program_accounts = true;
    fixture.node.connection.set_watch_rules(&[WatchRule { owner: OTHER_OWNER, filters: Vec::new() }]);
    fixture.add_blocks_until(|fixture, _| {
        fixture.node.connection.find_problem().is_some_and(|problem| problem.contains("getProgramAccounts failed"))
    });
    fixture.write_account(create_address(0), create_account(7));
    assert_eq!(read_both(&fixture.wait_for_accounts()), [Ok(7), Err(RefusalReason::AccountNotWatched)]);

    fixture.node.chain.lock().lacks_program_accounts = false;
    fixture.add_blocks_until(|_, window| read_both(window) == [Err(RefusalReason::AccountNotWatched), Ok(8)]);
    fixture.node.connection.set_watch_rules(&[]);
    fixture.add_blocks_until(|_, window| read_both(window) == [Err(RefusalReason::AccountNotWatched); 2]);
}

#[test]
fn change_of_the_rules_is_a_problem_until_the_newest_state_has_the_new_accounts() {
    let mut fixture = StreamFixture::start(vec![WatchRule { owner: OTHER_OWNER, filters: Vec::new() }], 10_000);
    fixture.wait_for_accounts();
    fixture.node.connection.set_watch_rules(&[create_tag_rule()]);
    // The previous rules have each block before the new ones, which first convert their snapshot.
    loop {
        fixture.add_block();
        let window = fixture.read_window(|window| window.find_incomplete_slots().is_newest_complete());
        std::thread::sleep(std::time::Duration::from_millis(200));
        if fixture.node.connection.find_problem().is_none() {
            return assert_eq!(read_lamports(&window, 0), Ok(100));
        }
    }
}

#[test]
fn rules_without_a_server_are_a_problem_and_make_no_account_readable() {
    let fixture = Fixture::start();
    fixture.connection.set_watch_rules(&[create_tag_rule()]);
    let window = fixture.connection.subscribe_state().unwrap().messages.next().unwrap().unwrap();
    assert_eq!(read_lamports(&window, 0), Err(RefusalReason::PinUnavailable));
    wait_until(|| fixture.connection.find_problem().is_some_and(|problem| problem.contains("needs ledger.geyser_url")));
}

#[test]
fn error_of_the_server_is_reported_without_its_token() {
    let mut fixture = StreamFixture::start(Vec::new(), 0);
    fixture.wait_for_landings();
    fixture.server.disconnect_subscribers(&Status::unauthenticated("secret-token has expired"));
    let problem = fixture.wait_for_problem("the landing stream of http://127.0.0.1");
    assert!(!problem.contains("secret-token"), "problem={problem}");
}

#[test]
fn streamed_block_equals_the_fetched_one() {
    let mut fixture = StreamFixture::start(Vec::new(), 0);
    // A stalled stream costs a fetch, which is no failure.
    let streamed = (0..50).find_map(|round| {
        fixture.wait_for_landings();
        (0..4).for_each(|index| fixture.add_landing(FEE_PAYER, 4 * round + index));
        fixture.add_block();
        Some(fixture.read_block()).filter(|_| !fixture.has_fetched_newest_block())
    });
    let streamed = streamed.expect("the stream has supplied a block with landings");
    let fetched = fixture.node.connection.subscribe_skipped_blocks(streamed.slot).unwrap().messages.next();
    assert!(fixture.has_fetched_newest_block());
    assert_eq!(streamed.transactions.iter().filter(|entry| entry.execution.error.is_some()).count(), 2);
    assert_eq!(streamed, fetched.unwrap().unwrap());
}

#[test]
fn skipped_slots_need_no_fetch() {
    let mut fixture = StreamFixture::start(Vec::new(), 0);
    // Every third slot is skipped.
    fixture.add_blocks_until(|fixture, _| {
        let first_slot = convert_to_slot(fixture.read_block().slot - 4);
        fixture.node.chain.lock().list_fetched_slots().iter().all(|&slot| slot < first_slot)
    });
}

#[test]
fn landing_that_the_stream_omits_is_fetched() {
    let omit_transaction = |number: u32| {
        move |updates: &mut Updates| {
            updates.retain(|update| match &update.update_oneof {
                Some(UpdateOneof::Transaction(update)) => {
                    update.transaction.as_ref().unwrap().signature != create_signature(number)
                }
                _ => true,
            })
        }
    };
    let edits: [&dyn Fn(&mut Updates); 6] = [
        &omit_transaction(2),
        &omit_transaction(4),
        &omit_transaction(6),
        &|updates| updates.retain(|update| !is_transaction(update)),
        // The transactions follow the end of their block.
        &|updates| updates.sort_by_key(is_transaction),
        &Vec::clear,
    ];
    for (index, edit_updates) in edits.into_iter().enumerate() {
        let mut fixture = StreamFixture::start(Vec::new(), 0);
        fixture.wait_for_landings();
        [2, 4, 6].into_iter().for_each(|number| fixture.add_landing(FEE_PAYER, number));
        fixture.add_edited_block(edit_updates);
        assert_eq!(fixture.read_block().transactions.len(), 3, "index={index}");
        fixture.wait_for_landings();
    }
}

#[test]
fn landing_that_the_node_lacks_is_not_reported() {
    let mut fixture = StreamFixture::start(Vec::new(), 0);
    fixture.wait_for_landings();
    fixture.add_landing(FEE_PAYER, 2);
    fixture.stream_landing(FEE_PAYER, 4);
    fixture.add_block();
    let keys = Vec::from_iter(fixture.read_block().transactions.iter().map(|entry| entry.intent_key));
    assert_eq!(keys, [Some(create_key(2))]);
}

#[test]
fn block_that_was_streamed_before_a_key_was_added_is_fetched() {
    for is_added_before_confirmation in [true, false] {
        let mut fixture = StreamFixture::start(Vec::new(), 0);
        fixture.wait_for_landings();
        let mut confirmed_blocks = fixture.node.connection.subscribe_confirmed_blocks().messages;
        if is_added_before_confirmation {
            fixture.keys.lock().push(SECOND_FEE_PAYER);
        }
        fixture.add_landing(SECOND_FEE_PAYER, 2);
        fixture.add_block();
        assert_eq!(confirmed_blocks.next().unwrap().unwrap().slot, fixture.get_height());
        *fixture.keys.lock() = vec![FEE_PAYER, SECOND_FEE_PAYER];
        assert_eq!(fixture.read_block().transactions.len(), 1);
        fixture.wait_for_landings();
    }
}

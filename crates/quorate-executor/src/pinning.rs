//! The ingress's part in a request on Solana: it pins the market price and the lookup tables before the core sees it.

use std::sync::Arc;

use quorate_gateway::{Rejection, Reply, Waiter};
use quorate_ledger::TableEntries;
use quorate_node::ClientCall;
use quorate_transaction::{list_lookup_tables, pin_body};
use quorate_types::Request;

use crate::driver::{ProcessDriver, ProcessNode};

/// The arguments of one call of [`ProcessNode::submit`].
type Call = ClientCall<Waiter>;

/// Returns the call that `create_call` makes of the pinned `request`. If its tables must be read first, it returns
/// `None`, and later submits or rejects the call.
pub fn pin_request(
    node: &Arc<ProcessNode>,
    (request, waiter): (Request, Waiter),
    create_call: impl FnOnce(Request, Waiter) -> Call + Send + 'static,
) -> Option<Call> {
    let (driver, addresses) = (node.get_driver(), list_lookup_tables(&request.body));
    let Some(cache) =
        driver.ledger.get_solana().map(|solana| solana.get_table_cache()).filter(|_| !addresses.is_empty())
    else {
        return Some(create_call(apply_pins(driver, &request, &Vec::new()), waiter));
    };
    // A table may have grown since it was read.
    let pinned = cache.find_tables(addresses).map(|tables| apply_pins(driver, &request, &tables));
    if let Some(pinned) = pinned.filter(|pinned| !is_too_large(driver, pinned)) {
        return Some(create_call(pinned, waiter));
    }
    let is_sufficient = {
        let (node, request) = (Arc::clone(node), request.clone());
        move |tables: &TableEntries| !is_too_large(node.get_driver(), &apply_pins(node.get_driver(), &request, tables))
    };
    let (node, started_us) = (Arc::clone(node), node.get_cluster_time_us());
    cache.load_tables(addresses.to_vec(), is_sufficient, move |tables| {
        match tables.filter(|_| !is_read_too_slow(started_us, node.get_cluster_time_us(), request.deadline_ms * 1000)) {
            Some(tables) => {
                node.submit([create_call(apply_pins(node.get_driver(), &request, &tables), waiter)].into_iter())
            }
            None => waiter.send_reply(Reply::Rejected(Rejection::TableUnavailable)),
        }
    });
    None
}

/// Returns whether the peers' reads, which follow the ingress's and take as long, would outlast the window and use up the
/// id. A request that had expired before is refused in any case.
fn is_read_too_slow(started_us: u64, ended_us: u64, deadline_us: u64) -> bool {
    started_us <= deadline_us && ended_us + ended_us.saturating_sub(started_us) > deadline_us
}

/// A body that has no room for the pins stays as it is. No transaction of that size exists, so the build refuses it.
fn apply_pins(driver: &ProcessDriver, request: &Request, tables: &TableEntries) -> Request {
    let max_fee_lamports = driver.builder.load().get_message_builder().get_max_fee_lamports(request.token);
    let market_price = driver.ledger.get_solana().map_or(0, |solana| solana.get_market_price());
    let tip_accounts = driver.ledger.get_solana().into_iter().flat_map(|solana| solana.iter_tip_accounts());
    let body = pin_body(&request.body, market_price, max_fee_lamports, tables, tip_accounts);
    Request { body: body.unwrap_or_else(|_| request.body.clone()), ..request.clone() }
}

fn is_too_large(driver: &ProcessDriver, request: &Request) -> bool {
    driver.ledger.feed.load().as_ref().is_some_and(|feed| driver.builder.load().is_too_large(request, &feed.window))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_of_tables_may_take_half_of_the_remaining_window() {
        assert_eq!([250, 251, 500].map(|ended_us| is_read_too_slow(100, ended_us, 400)), [false, true, true]);
        assert!(!is_read_too_slow(401, 500, 400));
    }
}

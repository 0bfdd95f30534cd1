//! Validating, building and signing a built-in action allocate nothing per intent. It has a binary for its allocator.

#[allow(dead_code)]
#[path = "transaction/fixture.rs"]
mod fixture;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use fixture::*;
use quorate_transaction::{ActiveBuilder, Limits, MAX_BATCH_SIZE};

thread_local!(static ALLOCATION_COUNT: Cell<usize> = const { Cell::new(0) });

struct CountingAllocator;

// SAFETY: every call goes to the system's allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATION_COUNT.set(ALLOCATION_COUNT.get() + 1);
        // SAFETY: the caller's guarantees are those of `System`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: `alloc` has returned the pointer.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[test]
fn only_the_chunks_of_bodies_and_transactions_are_allocated() {
    const BATCH_COUNT: usize = 100;
    let limits = Limits { max_fee_lamports_per_period: Some(1 << 60), ..Limits::default() };
    let (builder, window) = (create_builder(limits), create_window(&[]));
    let active_builder = ActiveBuilder::new(builder.clone());
    let transfers = create_transfers(get_fee_payer_address(0), &[]);
    for action in [create_liquidation(), create_rebalance(&[(0, 5_000), (1, 5_000)]), transfers] {
        let request = create_request(&action, &Default::default());
        let first_count = ALLOCATION_COUNT.get();
        for _ in 0..BATCH_COUNT {
            (0..MAX_BATCH_SIZE).for_each(|_| _ = builder.validate(&action, &Default::default()).unwrap());
            assert!(active_builder.build_batch(&[&request; MAX_BATCH_SIZE], &window).iter().all(Result::is_ok));
        }
        let count = ALLOCATION_COUNT.get() - first_count;
        assert!(count < BATCH_COUNT * MAX_BATCH_SIZE / 2, "count={count}, action={action:?}");
    }
}

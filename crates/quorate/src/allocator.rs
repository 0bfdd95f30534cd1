//! The process's allocator. `journal/memory.md` has the measurements behind these settings.

use std::alloc::{Layout, alloc, dealloc};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// mimalloc's `mi_option_purge_delay`, for which the bindings have no constant.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A process's working set grows with the load, and so with the cores that it has.
const PREFAULT_BYTES_PER_CORE: usize = 96 << 20;
const MAX_PREFAULT_BYTES: usize = 384 << 20;

/// Keeps page faults off the path of a request: the first touch of a huge page can take 10 ms in a virtual machine.
/// Freed memory stays mapped from now on, background threads touch the start of the heap, and the rest of it
/// gets small pages.
pub fn prefault_heap() -> anyhow::Result<()> {
    let byte_count = (std::thread::available_parallelism()?.get() * PREFAULT_BYTES_PER_CORE).min(MAX_PREFAULT_BYTES);
    let layout = Layout::array::<u8>(byte_count)?;
    // SAFETY: the process has one thread, which setting an option requires. The block is freed with its layout.
    let start_address = unsafe {
        libmimalloc_sys::mi_option_set(PURGE_DELAY_OPTION, -1);
        let block = std::hint::black_box(alloc(layout));
        dealloc(block, layout);
        block.expose_provenance().next_multiple_of(HUGE_PAGE_BYTES)
    };
    let page_addresses = (start_address..start_address + byte_count).step_by(HUGE_PAGE_BYTES);
    let thread_count = byte_count / PREFAULT_BYTES_PER_CORE;
    std::thread::Builder::new().name("prefault".into()).spawn(move || {
        // SAFETY: the call takes no pointers. It undoes what a parent process has set below.
        unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 0, 0, 0, 0) };
        // A recovery uses memory faster than one thread can touch it.
        std::thread::scope(|scope| {
            for thread_index in 0..thread_count {
                let addresses = page_addresses.clone().skip(thread_index).step_by(thread_count);
                scope.spawn(|| addresses.for_each(touch_huge_page));
            }
        });
        // SAFETY: the call takes no pointers. The pages above stay huge.
        unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 1, 0, 0, 0) };
    })?;
    Ok(())
}

fn touch_huge_page(address: usize) {
    let page = std::ptr::with_exposed_provenance_mut(address);
    // SAFETY: populating changes no byte, and fails harmlessly on an address that is not mapped.
    unsafe { libc::madvise(page, HUGE_PAGE_BYTES, libc::MADV_POPULATE_WRITE) };
}

//! The process's allocator: the system's, until a job with room to spare asks for mimalloc.
//!
//! mimalloc and its huge pages make a large simulation twice as fast. But they would add up to a megabyte to a device,
//! which may have only four, and one binary does both jobs.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering};

use mimalloc::MiMalloc;
use rustix::thread::disable_transparent_huge_pages;

struct Heap {
    prefers_speed: AtomicBool,
}

#[global_allocator]
static HEAP: Heap = Heap { prefers_speed: AtomicBool::new(false) };

/// mimalloc sets itself up before `main`, used or not. At one start in some hundreds, its map of pages would land on a
/// huge page and cost 2 MiB, as would a thread's stack where huge pages are always on. This runs just before it.
#[used]
#[unsafe(link_section = ".init_array.00100")]
static BEFORE_MIMALLOC: extern "C" fn() = refuse_huge_pages;

extern "C" fn refuse_huge_pages() {
    // Where the kernel refuses either setting, only speed or size is at stake.
    let _ = disable_transparent_huge_pages(true);
}

/// For the rest of the process.
pub fn prefer_speed() {
    let _ = disable_transparent_huge_pages(false);
    HEAP.prefers_speed.store(true, Ordering::Relaxed);
}

impl Heap {
    fn prefers_speed(&self) -> bool {
        self.prefers_speed.load(Ordering::Relaxed)
    }

    fn is_from_mimalloc(&self, block: *mut u8) -> bool {
        // SAFETY: it takes any address, and doesn't read through it.
        self.prefers_speed() && unsafe { libmimalloc_sys::mi_any_heap_contains(block.cast()) }
    }
}

// SAFETY: each block is resized and freed by the allocator that made it. A thread that is handed a block of mimalloc's
// also sees the flag, which was set before that block was made and is never cleared.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { if self.prefers_speed() { MiMalloc.alloc(layout) } else { System.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { if self.prefers_speed() { MiMalloc.alloc_zeroed(layout) } else { System.alloc_zeroed(layout) } }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if self.is_from_mimalloc(block) {
            unsafe { MiMalloc.realloc(block, layout, size) }
        } else {
            unsafe { System.realloc(block, layout, size) }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if self.is_from_mimalloc(block) {
            unsafe { MiMalloc.dealloc(block, layout) }
        } else {
            unsafe { System.dealloc(block, layout) }
        }
    }
}

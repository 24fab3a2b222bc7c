//! An allocator's front, which gives a computing thread the block that it freed last.
//!
//! That block is still in the cache. mimalloc first uses up a page's other free blocks, which a step's
//! megabytes have long since pushed out, so most allocations wait for memory.
#![expect(unsafe_code, reason = "an allocator has no safe interface")]
#![expect(clippy::undocumented_unsafe_blocks, reason = "all rest on the note above the impl")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

const ALIGN: usize = 16;
const MAX_BYTES: usize = 256 << 10;
const CLASSES: usize = class(MAX_BYTES).0 + 1;
/// A class takes no more blocks once it has this much, and two of them.
const CLASS_BYTES: usize = 16 << 10;

/// Each block begins with the address of the next.
struct List {
    first: Cell<*mut u8>,
    bytes: Cell<usize>,
}

thread_local! {
    static IS_ON: Cell<bool> = const { Cell::new(false) };
    static FREE: [List; CLASSES] = const {
        [const { List { first: Cell::new(std::ptr::null_mut()), bytes: Cell::new(0) } }; CLASSES]
    };
}

pub struct Recycling<A>(pub A);

/// For a thread that lasts as long as its process, since what it keeps is never given back.
pub fn recycle_on_this_thread() {
    IS_ON.set(true);
}

/// Its number, and the size of its blocks. As in mimalloc, each doubling above 64 bytes has four.
#[inline(always)]
const fn class(size: usize) -> (usize, usize) {
    let shift = ((size - 1) | 64).ilog2() as usize - 2;
    let steps = (size - 1) >> shift;
    (4 * (shift - 4) + steps, (steps + 1) << shift)
}

/// The class that serves `layout`, if any does, and what the inner allocator is asked for. That is the
/// same on every thread, since one may free what another has allocated.
#[inline(always)]
fn served(layout: Layout) -> (Option<usize>, Layout) {
    if layout.size() > MAX_BYTES || layout.align() > ALIGN {
        return (None, layout);
    }
    let (class, size) = class(layout.size());
    // SAFETY: the alignment is a power of two, and the size is small.
    (Some(class), unsafe { Layout::from_size_align_unchecked(size, ALIGN) })
}

// SAFETY: every block of a class came from the inner allocator with that class's layout, which has the
// size and alignment of each layout that it serves and of an address. A listed block has no other owner.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Recycling<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (class, layout) = served(layout);
        FREE.with(|lists| match class.and_then(|it| lists.get(it)) {
            Some(List { first, bytes }) if bytes.get() > 0 => {
                bytes.set(bytes.get() - layout.size());
                first.replace(unsafe { first.get().cast::<*mut u8>().read() })
            }
            _ => unsafe { self.0.alloc(layout) },
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (class, layout) = served(layout);
        let most = CLASS_BYTES.max(2 * layout.size());
        FREE.with(|lists| match class.and_then(|it| lists.get(it)) {
            Some(List { first, bytes }) if IS_ON.get() && bytes.get() < most => {
                bytes.set(bytes.get() + layout.size());
                unsafe { block.cast::<*mut u8>().write(first.replace(block)) }
            }
            _ => unsafe { self.0.dealloc(block, layout) },
        });
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if served(layout).0.is_none() {
            return unsafe { self.0.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let wanted = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (served(layout).0, served(wanted).0) {
            (None, None) => unsafe { self.0.realloc(block, layout, size) },
            (old, new) if old == new => block,
            _ => unsafe {
                let new = self.alloc(wanted);
                if !new.is_null() {
                    new.copy_from_nonoverlapping(block, size.min(layout.size()));
                    self.dealloc(block, layout);
                }
                new
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;

    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn each_class_has_one_size_which_holds_all_that_it_serves() {
        for size in 1..MAX_BYTES {
            let ((number, bytes), next) = (class(size), class(size + 1));
            assert!(bytes >= size && bytes % ALIGN == 0 && bytes <= size + size / 4 + ALIGN);
            assert_eq!(next.0, number + usize::from(next.1 != bytes));
        }
    }

    #[test]
    fn no_block_is_given_out_twice_and_each_keeps_its_bytes() {
        recycle_on_this_thread();
        let (heap, mut rng) = (Recycling(System), ChaCha8Rng::seed_from_u64(1));
        let mut live: Vec<(*mut u8, Layout, u8)> = Vec::new();
        let holds = |block: *mut u8, size, mark| unsafe {
            std::slice::from_raw_parts(block, size).iter().all(|it| *it == mark)
        };
        for _ in 0..4000 {
            let bits = rng.random_range(0..=MAX_BYTES.ilog2() + 1);
            let (size, mark) = (rng.random_range(1..=1 << bits), rng.random());
            let mut layout = Layout::from_size_align(size, 1 << rng.random_range(0..7)).unwrap();
            let old = (live.len() > 50).then(|| live.swap_remove(rng.random_range(0..50)));
            unsafe {
                let (block, kept, was) = match old {
                    Some((block, old, was)) if rng.random() => {
                        layout = Layout::from_size_align(size, old.align()).unwrap();
                        (heap.realloc(block, old, size), size.min(old.size()), was)
                    }
                    _ => {
                        if let Some((block, old, was)) = old {
                            assert!(holds(block, old.size(), was));
                            heap.dealloc(block, old);
                        }
                        (heap.alloc_zeroed(layout), size, 0)
                    }
                };
                assert!(holds(block, kept, was) && block.addr() % layout.align() == 0);
                block.write_bytes(mark, size);
                live.push((block, layout, mark));
            }
        }
    }
}

//! A page's buffer, which the thread's next page of about that size gets once it is dropped.
//!
//! LZ4 and Snappy need their output to exist before they fill it, and clearing it takes a fifth as long as they do.

use std::cell::RefCell;

/// What a thread keeps, beside the pages that its scans count.
const MAX_KEPT_BYTES: usize = 3 << 20;
/// The allocator serves smaller ones from the cache.
const MIN_KEPT_BYTES: usize = 64 << 10;

thread_local! {
    /// The latest last.
    static KEPT: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

pub(super) struct Recycled(pub Vec<u8>);

impl Recycled {
    /// At least so many bytes, of any value, and not many more.
    pub fn new(bytes: usize) -> Self {
        let fits = |it: &Vec<u8>| (bytes..=bytes + bytes / 8).contains(&it.len());
        let kept = KEPT.with_borrow_mut(|kept| Some(kept.remove(kept.iter().rposition(fits)?)));
        Self(kept.unwrap_or_else(|| vec![0; bytes + bytes / 16]))
    }
}

impl AsRef<[u8]> for Recycled {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Recycled {
    fn drop(&mut self) {
        if (MIN_KEPT_BYTES..=MAX_KEPT_BYTES).contains(&self.0.len()) {
            let _unless_the_thread_is_ending = KEPT.try_with(|kept| {
                let mut kept = kept.borrow_mut();
                kept.push(std::mem::take(&mut self.0));
                while kept.iter().map(Vec::len).sum::<usize>() > MAX_KEPT_BYTES {
                    kept.remove(0);
                }
            });
        }
    }
}

//! The sizes from which a table is read in pages, or treated as large.
//!
//! A test can lower them all, so that a table of three bundles reaches the code for large ones.

/// The jobs, partitions or steps in one page. It is part of the stored format.
pub const USUAL_PAGE_SIZE: u64 = 256;

thread_local! {
    static PAGE_SIZE: std::cell::Cell<u64> = const { std::cell::Cell::new(USUAL_PAGE_SIZE) };
    static ARE_LOW: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// For good, on this thread. Records that were written before must not be read afterwards.
pub fn lower() {
    ARE_LOW.set(true);
    set_page_size(2);
}

/// Likewise, for that one size.
pub fn set_page_size(size: u64) {
    PAGE_SIZE.set(size);
}

pub fn page_size() -> u64 {
    PAGE_SIZE.get()
}

pub fn are_low() -> bool {
    ARE_LOW.get()
}

/// One, if they are low.
pub(crate) fn lowered<T: From<u8>>(usual: T) -> T {
    if are_low() { T::from(1) } else { usual }
}

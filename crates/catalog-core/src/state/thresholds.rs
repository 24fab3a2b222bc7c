//! The sizes from which a table is read in pages, or treated as large.
//!
//! A test can lower them all, so that a table of three bundles reaches the code for large ones.

thread_local! {
    static ARE_LOW: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// For good, on this thread. Records that were written before must not be read afterwards.
pub fn lower() {
    ARE_LOW.set(true);
}

pub fn are_low() -> bool {
    ARE_LOW.get()
}

/// One, if they are low.
pub(crate) fn lowered<T: From<u8>>(usual: T) -> T {
    if are_low() { T::from(1) } else { usual }
}

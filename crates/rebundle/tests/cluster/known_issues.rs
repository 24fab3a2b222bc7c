//! The README's known issues. Each test asserts the right outcome, and is expected to fail on that
//! assertion. So it fails the suite once its bug is fixed, or if it breaks in another way.

mod requests;

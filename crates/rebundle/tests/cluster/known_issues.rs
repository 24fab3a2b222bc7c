//! Known issues. Each test asserts today's exact outcome, so it fails once its bug is fixed, or if
//! it breaks in another way.

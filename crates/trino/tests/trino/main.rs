mod dune;
mod harness;
mod recorded;
mod refusals;

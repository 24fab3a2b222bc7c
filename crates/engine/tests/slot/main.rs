//! Drives a slot over its real protocol, against a real store.

mod absent;
mod apart;
mod backlog;
mod check;
mod comparisons;
mod control;
mod cross_bundle;
mod data;
mod dense;
mod distant;
mod exactness;
mod failures;
mod harness;
mod memory;
mod nested;
mod operators;
mod parking;
mod parts;
mod queries;
mod samples;
mod sharing;
mod splitting;
mod stages;
mod templates;
mod times;
mod transforms;

//! Figures, printed beside their targets.

use std::fmt::Display;

use procfs::{Current, LoadAverage};

/// Other work on the machine changes every figure, so the load is part of each heading.
pub fn heading(what: impl Display) {
    let load = LoadAverage::current().expect("/proc is readable").one;
    let cores = std::thread::available_parallelism().expect("the cores can be counted");
    println!("\n{what} (load average {load:.0} on {cores} cores)");
}

pub fn figure(name: &str, value: impl Display) {
    println!("  {name:<48}{value}");
}

pub fn at_most(name: &str, value: f64, target: f64) {
    judged(name, value, value <= target, format_args!("at most {}", number(target)));
}

pub fn at_least(name: &str, value: f64, target: f64) {
    judged(name, value, value >= target, format_args!("at least {}", number(target)));
}

fn judged(name: &str, value: f64, met: bool, target: impl Display) {
    let verdict = if met { "met" } else { "MISSED" };
    figure(name, format_args!("{:<10}{verdict}: {target}", number(value)));
}

pub fn number(value: f64) -> String {
    let decimals = if value.abs() < 10.0 { 2 } else { usize::from(value.abs() < 100.0) };
    format!("{value:.decimals$}")
}

/// The least value that this share of them does not exceed. Not a number if there are none.
pub fn percentile(values: &mut [f64], share: f64) -> f64 {
    values.sort_unstable_by(f64::total_cmp);
    let rank = (values.len() as f64 * share).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
}

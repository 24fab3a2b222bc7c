mod contract;
mod emulation;
mod hedging;
mod once;
mod policy;
mod stand_in;

mod contract;
mod emulation;
mod hedging;
mod policy;
mod stand_in;

mod contract;
mod emulation;
mod policy;
mod stand_in;

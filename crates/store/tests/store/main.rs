mod contract;
mod policy;
mod stand_in;

//! The shared node against the S3 stand-in, and against an in-memory store that misbehaves.

mod anchors;
mod checks;
mod cluster;
mod cut_off;
mod damage;
mod faulty;
mod http;
mod links;
mod notes;
mod old_backups;
mod places;
mod receipts;
mod releases;
mod scans;
mod settings;
mod state;
mod takeover;
mod users;

//! The real data folder as a whole: its lock, owner and format (`data_dir`), and the path by which it is reached.

pub(crate) mod copied_data;
pub(crate) mod data_dir;
mod old_reports;
pub(crate) mod store_path;

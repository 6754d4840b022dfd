//! The real data folder as a whole: its lock, owner and format (`data_dir`), the path by which it is reached, and the
//! writer of each small `state_file`.

pub(crate) mod copied_data;
pub(crate) mod data_dir;
mod old_reports;
pub(crate) mod state_file;
pub(crate) mod store_path;

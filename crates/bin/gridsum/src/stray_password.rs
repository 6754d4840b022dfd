//! Keeps a database's password from being taken for a file's name.

use std::path::PathBuf;

/// Takes a file's name that follows no option, since later errors repeat that.
pub(crate) fn file_name(path: PathBuf) -> Result<PathBuf, &'static str> {
    let is_password = gridsum_cli::holds_password(&path.to_string_lossy()) && !path.exists();
    if is_password { Err("it is no file") } else { Ok(path) }
}

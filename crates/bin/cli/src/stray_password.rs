//! Keeps passwords and tokens out of the errors about a command line.

use clap::error::{ContextKind, ErrorKind};

/// Replaces an error whose offending argument may be a password, or hold one.
pub fn without_password(error: clap::Error) -> clap::Error {
    let [name, value, command] =
        [ContextKind::InvalidArg, ContextKind::InvalidValue, ContextKind::InvalidSubcommand]
            .map(|kind| error.get(kind).map(ToString::to_string).unwrap_or_default());
    let unexpected = || "an argument is unexpected".to_owned();
    let (given, what) = match error.kind() {
        ErrorKind::UnknownArgument => (&name, unexpected()),
        ErrorKind::InvalidSubcommand => (&command, unexpected()),
        _ if value.is_empty() => return error,
        _ => (&value, format!("the value for '{name}' is invalid")),
    };
    if holds_password(given) || (!name.starts_with("--") && may_be_split()) {
        let advice = "and is not shown, since it may be a password. \
                      Give a database as --database, in quotes, and other secrets in files, or try --help";
        return clap::Error::raw(error.kind(), format!("{what}, {advice}\n"));
    }
    error
}

/// Whether an argument may be a secret, or hold one.
pub fn holds_password(text: &str) -> bool {
    let is_before =
        |word, mark| text.rsplit_once(mark).is_some_and(|(it, _)| it.to_lowercase().contains(word));
    is_before(":", '@') || is_before("password", '=') || crate::without_secrets(text) != text
}

/// A connection string that the shell has split leaves its password as an argument of its own.
fn may_be_split() -> bool {
    let arguments = std::env::args_os().map(|it| it.to_string_lossy().into_owned());
    arguments.skip_while(|it| !it.starts_with("--database")).any(|it| it.contains(['=', ':']))
}

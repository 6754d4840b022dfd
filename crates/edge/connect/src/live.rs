//! A value that follows its file, for a client that outlasts its tokens.

use parking_lot::RwLock;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;
use zeroize::Zeroizing;

/// A version of a file counts once it has stayed the same for this long.
const PERIOD: Duration = Duration::from_millis(500);

/// A value to be asked for at each use. That never touches a disk. Clones give the same.
pub struct Live<T>(Arc<dyn Fn() -> T + Send + Sync>);

impl<T: Clone + Send + Sync + 'static> Live<T> {
    /// Reads a file now, and again whenever its bytes have changed. `read` is also given the value in use, if there is one.
    ///
    /// A version that cannot be read changes nothing. A pipe is read only once.
    pub fn follow<E: Display + From<std::io::Error>>(
        path: &Path,
        read: impl Fn(&Path, Option<&T>) -> Result<T, E> + Send + 'static,
    ) -> Result<Self, E> {
        let taken = bytes_of(path);
        let value = Arc::new(RwLock::new(read(path, None)?));
        if taken.is_some() {
            let (path, value) = (path.to_owned(), Arc::downgrade(&value));
            std::thread::Builder::new()
                .name("reread".into())
                .spawn(move || watch(path, taken, value, read))?;
        }
        Ok(Self(Arc::new(move || value.read().clone())))
    }

    /// What it is now.
    pub fn get(&self) -> T {
        (self.0)()
    }

    /// A value that follows this one.
    pub fn map<U>(&self, make: impl Fn(T) -> U + Send + Sync + 'static) -> Live<U> {
        let own = self.clone();
        Live(Arc::new(move || make(own.get())))
    }
}

/// Ends when nobody has the value any more.
fn watch<T: Clone, E: Display>(
    path: PathBuf,
    mut taken: Option<Zeroizing<Vec<u8>>>,
    value: Weak<RwLock<T>>,
    read: impl Fn(&Path, Option<&T>) -> Result<T, E>,
) {
    let (mut seen, mut complaint) = (taken.clone(), None);
    loop {
        std::thread::sleep(PERIOD);
        let Some(value) = value.upgrade() else { return };
        if std::mem::replace(&mut seen, bytes_of(&path)) != seen || seen == taken {
            complaint = None;
            continue;
        }
        let old = value.read().clone();
        let outcome = match seen {
            Some(_) => read(&path, Some(&old)).map_err(|error| format!("{error:#}")),
            None => Err("it is gone, or cannot be read".into()),
        };
        match outcome {
            // The read lies between two looks, so it is of just that version if they agree.
            Ok(new) if bytes_of(&path) == seen => {
                *value.write() = new;
                taken.clone_from(&seen);
                tracing::info!("took up the changed {}", path.display());
            }
            Err(why) if complaint.replace(why.clone()).as_ref() != Some(&why) => {
                tracing::error!("going on with {} as it was before: {why}", path.display());
            }
            _ => {}
        }
    }
}

fn bytes_of(path: &Path) -> Option<Zeroizing<Vec<u8>>> {
    path.is_file().then(|| std::fs::read(path).ok().map(Zeroizing::new))?
}

/// A value that never changes.
impl<T: Clone + Send + Sync + 'static> From<T> for Live<T> {
    fn from(value: T) -> Self {
        Self(Arc::new(move || value.clone()))
    }
}

impl<T: Clone + Default + Send + Sync + 'static> Default for Live<T> {
    fn default() -> Self {
        T::default().into()
    }
}

impl<T> Clone for Live<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> std::fmt::Debug for Live<T> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Live").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io;

    #[test]
    fn it_follows_the_bytes_of_its_file_but_for_a_version_that_cannot_be_used() -> io::Result<()> {
        let (file, (tell, told)) = (tempfile::NamedTempFile::new()?, std::sync::mpsc::channel());
        std::fs::write(&file, "1")?;
        let written = file.path().metadata()?.modified()?;
        let number = Live::follow(file.path(), move |path, _| {
            let text = std::fs::read_to_string(path)?;
            let _ = tell.send(text.clone());
            text.parse::<u8>().map_err(io::Error::other)
        })?;
        std::fs::write(&file, "x")?;
        assert_eq!(told.iter().filter(|text| text == "x").take(2).count(), 2);
        assert_eq!(number.get(), 1);
        std::fs::write(&file, "2")?;
        file.as_file().set_modified(written)?;
        assert!((0..600).any(|_| {
            std::thread::sleep(Duration::from_millis(100));
            number.get() == 2
        }));
        Ok(())
    }
}

//! A sealed backup, with any parts overwritten, cut out or repeated. It opens only if it is unchanged.

#![no_main]

// The program keeps this to itself.
#[allow(dead_code)]
#[path = "../../crates/bin/gridsum/src/backup"]
mod backup {
    pub mod sealing;
    /// Entries are read only once they have proved genuine, so their other fields do not matter.
    pub mod contents {
        #[derive(Default, borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct Entry {
            pub bytes: Vec<u8>,
        }
    }
}

use backup::contents::Entry;
use backup::sealing::{Key, Opener, Sealer, new_key};
use std::sync::LazyLock;

static SEALED: LazyLock<(Key, Vec<u8>)> = LazyLock::new(|| {
    let (folder, (key, recipient), mut file) = (tempfile::tempdir().unwrap(), new_key().unwrap(), Vec::new());
    let save = |name: &str, text: &str| {
        let path = folder.path().join(name);
        std::fs::write(&path, text).map(|()| path).unwrap()
    };
    let mut sealer = Sealer::begin(&recipient, b"outline", &[&Entry::default(); 2], &mut file).unwrap();
    (0..2).for_each(|_| sealer.add(&b"contents"[..]).unwrap());
    (Key::read(&save("key", &key)).unwrap(), file)
});

fn open(file: &[u8]) -> anyhow::Result<()> {
    let (mut opener, entries) = Opener::begin(&SEALED.0, file)?;
    entries.iter().try_for_each(|entry| opener.contents(entry, std::io::sink()))?;
    opener.end()
}

libfuzzer_sys::fuzz_target!(|edits: Vec<([u8; 4], Vec<u8>)>| {
    let mut file = SEALED.1.clone();
    for (places, bytes) in edits.into_iter().take(8) {
        let [a, b, c, d] = places.map(|it| usize::from(it).min(file.len()));
        let repeated = file[c.min(d)..d].to_vec();
        file.splice(a.min(b)..b, repeated.into_iter().chain(bytes));
    }
    assert_eq!(open(&file).is_ok(), file == SEALED.1);
});

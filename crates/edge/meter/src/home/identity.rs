//! Who a meter is: its key file.

use super::store::{self, StoreError};
use super::{HomeError, Records};
use crate::{Config, Meter, MeterSecret};
use gridsum_protocol::MeterId;
use gridsum_protocol::label::Label;
use gridsum_protocol::roster::{Class, Enrolment};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};

pub(super) const KEY_FILE: &str = "key.json";

/// A meter's number, place, class and secret.
#[derive(Debug, Serialize, Deserialize)]
pub struct Identity {
    /// Its number.
    pub meter: MeterId,
    /// The district that it asks to be enrolled in.
    pub district: String,
    /// What it may report.
    pub class: Class,
    /// The seed of its keys.
    pub secret: MeterSecret,
}

impl Identity {
    /// Writes the key file into `folder`, unless one is there, and returns the identity that the folder now has.
    ///
    /// A key is never replaced. Asking again for the same meter returns the key made the first time. A new key gets
    /// its records at once, so that a key without any is known to have lost them.
    pub fn establish(self, folder: &Path) -> Result<Self, HomeError> {
        store::create_folder(folder)?;
        if store::create(&folder.join(KEY_FILE), &self)? {
            let (mut records, config) =
                (Records::new(folder, &self.secret), Config::new(self.meter, self.class, self.secret));
            Meter::format(&mut records, &config, None).map_err(|error| records.explain(error))?;
        }
        let stored = Self::load(folder)?;
        if (stored.meter, &stored.district, stored.class) != (self.meter, &self.district, self.class) {
            return Err(IdentityError::Taken(folder.into(), stored.meter).into());
        }
        Ok(stored)
    }

    /// Reads the key file in `folder`.
    pub fn load(folder: &Path) -> Result<Self, IdentityError> {
        let path = folder.join(KEY_FILE);
        let identity = store::read(&path)?.ok_or_else(|| IdentityError::Missing(folder.into()))?;
        match gridsum_os::files::open_secret(&path)
            .map_err(std::io::Error::downcast::<gridsum_os::files::Exposed>)
        {
            Ok(_) => Ok(identity),
            Err(Ok(_)) => Err(IdentityError::Exposed(path)),
            Err(Err(error)) => Err(StoreError::at(&path)(error).into()),
        }
    }

    /// What the utility puts in the roster.
    pub fn enrolment(&self) -> Enrolment {
        self.secret.enrolment(self.meter, self.class)
    }
}

/// Why a meter's key cannot be made or used.
#[derive(Debug, thiserror::Error)]
pub enum IdentityError {
    /// The file cannot be read or written.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// No key file.
    #[error(
        "the folder {0} holds no meter's key; name the right one with --dir, or make one with `gridsum-meter init`"
    )]
    Missing(PathBuf),
    /// Another meter's key file.
    #[error("the folder {0} already holds the key of meter {id}, with other details; choose another with --dir", id = Label(*.1))]
    Taken(PathBuf, MeterId),
    /// Readable by others.
    #[error("other users can open {0}, and it opens every reading of this meter; run `chmod 600` on it")]
    Exposed(PathBuf),
}

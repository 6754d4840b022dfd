//! Where an operator keeps its keys.

use crate::{Assent, CeremonyError, KeysKept, Nonce, Participant, Plan, RotationFile, decode, encode, files};
use anyhow::{Context, ensure};
use gridsum_os::files::Draft;
use gridsum_protocol::committee::{Committee, CommitteeError, Terms};
use gridsum_protocol::keys::{OperatorSecrets, SigningKey};
use gridsum_protocol::{Hash, Slice, wire};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

const ADOPTED: &str = "adopted.toml";
const OUTGOING: &str = "outgoing.toml";

/// The operator's key file, and the files beside it:
///
/// - `ceremony.key`, while a ceremony lasts;
/// - `ceremony-KEY.plan`, the one plan for which that ceremony key has revealed its nonce;
/// - `epoch-N-FINGERPRINT.key`, the secrets for one committee;
/// - `epoch-N-KEY.opener`, empty, while the ceremony key that it names can open those secrets again;
/// - `epoch-N-FINGERPRINT.toml`, a committee file that this operator has approved;
/// - `epoch-N-FINGERPRINT.restored`, empty, from the restore of that approval until it is given again;
/// - `epoch-N-rotation.key`, while a rotation lasts, and `epoch-N-*.public`, the files that it gives the others;
/// - `epoch-N-FINGERPRINT.adopted`, each committee after the first that the operator's node has seen adopted;
/// - `adopted.toml`, the last committee that the operator's node has seen adopted, once there has been a handover;
/// - `outgoing.toml`, the committee that the last ceremony claimed to follow;
/// - `anchor.toml` and `anchor.key`, the operator's anchor and the key that it shares with it;
/// - `anchor.first`, that anchor's run, if it answered before the operator's key was made;
/// - `calendar.toml`, the standing file that the operator has approved;
/// - `calendars/`, every billing calendar that its node has signed;
/// - `backup.recipient` and `backed-up`, what backups are sealed to, and which secrets the last one has;
/// - any of these names followed by `.RANDOM.draft`, after a crash, or by `.before-restore`, after a restore.
#[derive(Clone, Debug)]
pub struct KeyFolder {
    key_file: PathBuf,
}

impl KeyFolder {
    /// The folder of this key file.
    pub fn around(key_file: impl Into<PathBuf>) -> Self {
        Self { key_file: key_file.into() }
    }

    /// The operator's signing key, which is the same in every epoch.
    pub fn identity(&self) -> anyhow::Result<SigningKey> {
        Ok(files::read_secrets(&self.key_file)?.signing)
    }

    /// What a node checks as it starts: that every key file is private, and that the operator has a place for
    /// this worker in the first committee or in one that it has approved. Returns its identity.
    pub fn check(&self, first: &Committee, slice: Slice) -> anyhow::Result<SigningKey> {
        let own = files::read_secrets(&self.key_file)?;
        self.list("key").try_for_each(|(_, path)| files::read_secrets(&path).map(drop))?;
        let unusable = || format!("cannot use {}", self.key_file.display());
        if !own.coalitions.is_empty() {
            first.identify(&own).with_context(unusable)?;
        }
        let committees = self
            .list("toml")
            .filter_map(|(_, path)| files::read_committee(&path).ok())
            .chain([first.clone()]);
        let slices =
            committees.filter(|c| c.operator_of(&own.signing.public()).is_some()).map(|c| c.slices()).max();
        let slices = slices.ok_or(CommitteeError::Stranger).with_context(unusable)?;
        ensure!(slice < slices, "the committee file lists no worker with this number ({slice})");
        Ok(own.signing)
    }

    /// The same, and that every committee file and every epoch's secrets are undamaged.
    pub fn check_whole(&self, first: &Committee, slice: Slice) -> anyhow::Result<()> {
        let mut committees = vec![first.clone()];
        committees.extend(self.adopted()?.into_iter().chain(self.outgoing()?));
        for (_, path) in self.list("toml").chain(self.list("adopted")) {
            committees.push(files::read_committee(&path)?);
        }
        let identity = self.check(first, slice)?.public();
        for committee in committees.iter().filter(|it| self.path(it.terms(), "key").exists()) {
            self.secrets(committee)?;
        }
        // Those of an unfinished ceremony have no committee file yet.
        for (_, path) in self.list("key").filter(|(epoch, path)| *path != self.rotation_key(*epoch)) {
            let is_own = files::read_secrets(&path)?.signing.public() == identity;
            ensure!(is_own, "{} is damaged, or another operator's", path.display());
        }
        Ok(())
    }

    /// Starts a ceremony, or goes on with the one that is under way. A new operator gets its identity here.
    pub fn begin_ceremony(&self, rng: &mut impl rand_core::CryptoRng) -> anyhow::Result<Participant> {
        files::establish_key(&self.key_file, rng)?;
        files::establish_key(&self.ceremony_file(), rng)?;
        self.participant()
    }

    /// This operator's part in the ceremony that is under way.
    pub fn participant(&self) -> anyhow::Result<Participant> {
        let path = self.ceremony_file();
        ensure!(path.exists(), "there is no {}; start with `gridsum ceremony card`", path.display());
        Ok(Participant { signing: self.identity()?, seed: files::read_secrets(&path)?.signing.seed() })
    }

    /// This operator's nonce, if it has never been revealed for another plan.
    ///
    /// Whoever knows the nonce can search for a plan that gives the codes it wants. So the plan is on disk before the
    /// nonce is anywhere else, and neither a crash nor a second process earns the relay another try.
    pub fn reveal(&self, participant: &Participant, plan: &Plan) -> anyhow::Result<Nonce> {
        let (path, fingerprint) = (self.plan_mark(participant), plan.fingerprint().to_string());
        match Draft::with(&path, 0o600, fingerprint.as_bytes()).and_then(Draft::create) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                ensure!(std::fs::read(&path)? == fingerprint.as_bytes(), CeremonyError::SecondPlan)
            }
            written => written.with_context(|| format!("cannot write {}", path.display()))?,
        }
        // Another process may have ended the ceremony meanwhile, and its mark with it.
        ensure!(self.participant()?.seed == participant.seed, CeremonyError::NotInvited);
        Ok(participant.nonce())
    }

    /// Whether this participant is bound to a plan.
    pub fn has_revealed(&self, participant: &Participant) -> bool {
        self.plan_mark(participant).exists()
    }

    /// Erases the key that opens the ceremony's sealed files.
    pub fn end_ceremony(&self) -> anyhow::Result<()> {
        let plan_mark = self.participant().map(|participant| self.plan_mark(&participant));
        files::erase(&self.ceremony_file())?;
        plan_mark.iter().try_for_each(|mark| files::erase(mark))?;
        self.list("opener").try_for_each(|(_, mark)| files::erase(&mark))
    }

    /// Keeps the secrets for a committee, and returns where.
    pub fn keep_secrets(&self, terms: &Terms, secrets: &OperatorSecrets) -> anyhow::Result<PathBuf> {
        self.opener_mark(terms.epoch)?.map(|mark| files::write_public(&mark, &[])).transpose()?;
        let path = self.path(terms, "key");
        let write = if path.exists() { files::erase_all_but } else { files::write_secrets };
        write(&path, secrets).map(|()| path)
    }

    /// Notes that this folder has the secrets for a committee. A worker serves the note once it has a copy of both.
    pub fn note_kept(&self, terms: &Terms) -> anyhow::Result<KeysKept> {
        let keys = public_digest(&files::read_secrets(&self.path(terms, "key"))?);
        let kept = KeysKept { committee: terms.fingerprint(), keys };
        files::write_public(&self.rotation_file(terms.epoch, RotationFile::Kept), &encode(&kept)?)
            .map(|()| kept)
    }

    /// Whether an epoch's note of kept secrets is true here. It may be a copy that came without them, or with a file of
    /// secrets that this user cannot use, that is cut short or that is another's. They are also of no use without the
    /// key file.
    pub fn has_kept(&self, epoch: u32) -> bool {
        let bytes = std::fs::read(self.rotation_file(epoch, RotationFile::Kept));
        let kept = bytes.ok().and_then(|bytes| decode::<KeysKept>(&bytes).ok());
        kept.is_some_and(|kept| {
            let secrets = files::read_secrets(&self.path_of(epoch, kept.committee, "key"));
            secrets.is_ok_and(|secrets| {
                public_digest(&secrets) == kept.keys
                    && self.identity().is_ok_and(|own| own.public() == secrets.signing.public())
            })
        })
    }

    /// The secrets for a committee, checked against it. The key file itself may hold one epoch's.
    pub fn secrets(&self, committee: &Committee) -> anyhow::Result<OperatorSecrets> {
        let own = files::read_secrets(&self.key_file)?;
        if committee.identify(&own).is_ok() {
            return Ok(own);
        }
        let path = self.path(committee.terms(), "key");
        let secrets = files::read_secrets(&path)?;
        ensure!(secrets.signing.public() == own.signing.public(), "{} is another operator's", path.display());
        committee
            .identify(&secrets)
            .with_context(|| format!("cannot use the key file {}", path.display()))?;
        Ok(secrets)
    }

    /// Lets this operator's node sign for the handover to a committee, and for no other of the same epoch. Otherwise two
    /// liars could complete the certificate of one that three operators have since thought better of.
    pub fn approve(&self, committee: &Committee) -> anyhow::Result<PathBuf> {
        let path = self.approved_file(committee);
        files::write_public(&path, committee.to_toml().as_bytes())?;
        for (_, rival) in
            self.list("toml").filter(|(epoch, it)| *epoch == committee.terms().epoch && *it != path)
        {
            std::fs::remove_file(&rival).with_context(|| format!("cannot remove {}", rival.display()))?;
        }
        let mark = self.path(committee.terms(), "restored");
        if mark.exists() {
            std::fs::remove_file(&mark).with_context(|| format!("cannot remove {}", mark.display()))?;
        }
        Ok(path)
    }

    /// Keeps the node from signing for any coming committee until it is approved again. Returns their files.
    pub fn suspend_approvals(&self) -> anyhow::Result<Vec<PathBuf>> {
        let adopted = self.adopted_epoch();
        let coming = self.list("toml").filter(|(epoch, _)| *epoch > adopted);
        coming
            .map(|(_, path)| files::write_public(&path.with_extension("restored"), &[]).map(|()| path))
            .collect()
    }

    /// Where a committee file is, once it is approved.
    pub fn approved_file(&self, committee: &Committee) -> PathBuf {
        self.path(committee.terms(), "toml")
    }

    /// The approved committee files of this epoch and later ones, but only of the last two epochs that have any.
    pub fn approved(&self, from_epoch: u32) -> Vec<Committee> {
        let last = self.list("toml").map(|(epoch, _)| epoch).max().unwrap_or(0);
        let recent = self.list("toml").filter(|(epoch, _)| *epoch >= from_epoch.max(last.saturating_sub(1)));
        recent.filter_map(|(_, path)| files::read_committee(&path).ok()).collect()
    }

    /// Those of [`Self::approved`] that this operator's node may sign for. A rotation's is not, while a ceremony is open.
    /// Nor is one that a restore has brought back.
    ///
    /// Two liars could otherwise hold a rotation back that three operators have finished, and complete its certificate
    /// just in time to void the ceremony that replaces them.
    pub fn backed(&self, from_epoch: u32) -> Vec<Committee> {
        let is_rotations = |committee: &Committee| {
            let bytes = std::fs::read(self.rotation_file(committee.terms().epoch, RotationFile::Signature));
            let assent = bytes.ok().and_then(|bytes| decode::<Assent>(&bytes).ok());
            assent.is_some_and(|assent| committee.file().signatures.contains(&assent.signature))
        };
        let mut approved = self.approved(from_epoch);
        approved.retain(|committee| !(self.ceremony_file().exists() && is_rotations(committee)));
        approved.retain(|it| {
            !self.path(it.terms(), "restored").exists() || it.terms().epoch <= self.adopted_epoch()
        });
        approved
    }

    /// Refuses if a ceremony has begun here, or a committee after `adopted` is approved.
    pub(crate) fn check_no_ceremony_after(&self, adopted: &Committee) -> anyhow::Result<()> {
        let begun = self.ceremony_file().try_exists()?.then(|| self.ceremony_file());
        let approved = self.list("toml").find(|(epoch, _)| *epoch > adopted.terms().epoch);
        match begun.or(approved.map(|(_, path)| path)) {
            Some(path) => Err(CeremonyError::CeremonyOpen(path.display().to_string()).into()),
            None => Ok(()),
        }
    }

    /// Named as the epoch's secrets are, so that it is erased with them at the latest.
    pub(crate) fn rotation_key(&self, epoch: u32) -> PathBuf {
        self.folder().join(format!("epoch-{epoch}-rotation.key"))
    }

    /// Where this operator's file for the rotation to an epoch is. Its node serves it to anyone.
    pub fn rotation_file(&self, epoch: u32, file: RotationFile) -> PathBuf {
        self.folder().join(format!("epoch-{epoch}-{}.public", file.name()))
    }

    /// The cards and contributions of rotations that this operator has yet to sign. They only mislead the others in a
    /// folder that lacks the rotation's key.
    pub fn unsigned_rotation_files(&self) -> Vec<PathBuf> {
        let epochs = self.list("public").map(|(epoch, _)| epoch);
        let unsigned = epochs.filter(|epoch| !self.rotation_file(*epoch, RotationFile::Signature).exists());
        let files =
            |epoch| [RotationFile::Card, RotationFile::Contribution].map(|it| self.rotation_file(epoch, it));
        unsigned.flat_map(files).collect()
    }

    /// Notes a committee in a node's verified history. A worker that is behind does not undo another's note.
    pub fn note_adopted(&self, committee: &Committee) -> anyhow::Result<()> {
        let path = self.path(committee.terms(), "adopted");
        if !path.exists() {
            files::write_public(&path, committee.to_toml().as_bytes())?;
        }
        if committee.terms().epoch <= self.adopted_epoch() {
            return Ok(());
        }
        files::write_public(&self.folder().join(ADOPTED), committee.to_toml().as_bytes())
    }

    /// The committee that was last noted as adopted. There is none before the first handover.
    pub fn adopted(&self) -> anyhow::Result<Option<Committee>> {
        self.read_if_present(ADOPTED)
    }

    /// Every committee that the operator's node has seen adopted, from `first` on.
    pub fn lineage(&self, first: Committee) -> anyhow::Result<Vec<Committee>> {
        let mut lineage = Vec::from_iter(self.adopted()?);
        while let Some(later) = lineage.last().map(Committee::terms).filter(|terms| terms.epoch > 1) {
            let (epoch, fingerprint) = (later.epoch - 1, later.previous);
            let path = self.path_of(epoch, fingerprint, "adopted");
            let earlier = files::read_committee(&path)?;
            ensure!(earlier.fingerprint() == fingerprint, "{} is another committee", path.display());
            lineage.push(earlier);
        }
        Ok([first].into_iter().chain(lineage.into_iter().rev()).collect())
    }

    /// Notes whom a worker with no history can ask for it. This approves nothing, as the file may be the utility's invention.
    pub fn note_outgoing(&self, committee: &Committee) -> anyhow::Result<()> {
        files::write_public(&self.folder().join(OUTGOING), committee.to_toml().as_bytes())
    }

    /// The committee that was last noted as outgoing.
    pub fn outgoing(&self) -> anyhow::Result<Option<Committee>> {
        self.read_if_present(OUTGOING)
    }

    /// Where the standing file is, from which the operator's node signs billing calendars.
    pub fn standing_file(&self) -> PathBuf {
        self.folder().join("calendar.toml")
    }

    /// The folder in which the node notes each calendar before it signs it.
    pub fn signed_calendars(&self) -> PathBuf {
        self.folder().join("calendars")
    }

    /// The file in which `gridsum backup` notes [`Self::secrets_held`].
    pub fn backup_note(&self) -> PathBuf {
        self.folder().join("backed-up")
    }

    /// Text that changes whenever an epoch's secrets come or are erased. It shows nothing of them.
    pub fn secrets_held(&self) -> String {
        let line = |path: PathBuf| {
            Some(format!("{} {}\n", path.file_name()?.display(), path.metadata().ok()?.len()))
        };
        let files = self.list("key").map(|(_, path)| path).chain([self.key_file.clone()]);
        let mut lines =
            Vec::from_iter(files.filter_map(line).filter(|line| !line.contains("-rotation.key ")));
        lines.sort();
        lines.concat()
    }

    /// Whether the last backup has just the secrets that are here now.
    pub fn is_backed_up(&self) -> bool {
        std::fs::read_to_string(self.backup_note()).is_ok_and(|noted| noted == self.secrets_held())
    }

    /// Erases the secrets of a committee whose time is over, of earlier ones, and of ceremonies for those
    /// epochs that came to nothing. Returns whether there were any.
    pub fn erase_through(&self, committee: &Committee) -> anyhow::Result<bool> {
        // A folder that cannot be listed must not pass for one with nothing left to erase.
        self.folder().read_dir().with_context(|| format!("cannot read {}", self.folder().display()))?;
        let secret_files =
            ["key", "draft", "public", "restored", "before-restore"].into_iter().flat_map(|it| self.list(it));
        let over: Vec<_> = secret_files.filter(|(epoch, _)| *epoch <= committee.terms().epoch).collect();
        over.iter().try_for_each(|(_, path)| files::erase(path))?;
        let own = files::read_secrets(&self.key_file)?;
        let in_key_file = committee.identify(&own).is_ok();
        if in_key_file {
            files::erase_all_but(&self.key_file, &OperatorSecrets { coalitions: Vec::new(), ..own })?;
        }
        // `finish` erases the ceremony key, but a node serves its epoch even if that step was skipped.
        for (epoch, mark) in self.list("opener").filter(|(epoch, _)| *epoch <= committee.terms().epoch) {
            if self.opener_mark(epoch)?.is_some_and(|current| current == mark) {
                self.end_ceremony()?;
            }
        }
        Ok(in_key_file || !over.is_empty())
    }

    fn adopted_epoch(&self) -> u32 {
        self.adopted().ok().flatten().map_or(0, |noted| noted.terms().epoch)
    }

    fn read_if_present(&self, name: &str) -> anyhow::Result<Option<Committee>> {
        let path = self.folder().join(name);
        let is_present = path.try_exists().with_context(|| format!("cannot read {}", path.display()))?;
        is_present.then(|| files::read_committee(&path)).transpose()
    }

    fn list(&self, extension: &str) -> impl Iterator<Item = (u32, PathBuf)> {
        self.folder().read_dir().into_iter().flatten().filter_map(move |entry| {
            let path = entry.ok()?.path();
            let (epoch, _) = path.file_name()?.to_str()?.strip_prefix("epoch-")?.split_once('-')?;
            (path.extension()? == extension).then_some((epoch.parse().ok()?, path))
        })
    }

    fn path(&self, terms: &Terms, extension: &str) -> PathBuf {
        self.path_of(terms.epoch, terms.fingerprint(), extension)
    }

    fn path_of(&self, epoch: u32, fingerprint: Hash, extension: &str) -> PathBuf {
        self.folder().join(format!("epoch-{epoch}-{}.{extension}", hex::encode(&fingerprint.0[..8])))
    }

    /// Where to note that the present ceremony key, if there is one, opens an epoch's secrets.
    fn opener_mark(&self, epoch: u32) -> anyhow::Result<Option<PathBuf>> {
        let path = self.ceremony_file();
        let key = path.exists().then(|| files::read_secrets(&path)).transpose()?;
        let name = key.map(|key| hex::encode(&crate::sealing::public_key(&key.signing.seed())[..8]));
        Ok(name.map(|name| self.folder().join(format!("epoch-{epoch}-{name}.opener"))))
    }

    fn plan_mark(&self, participant: &Participant) -> PathBuf {
        let name = hex::encode(&crate::sealing::public_key(&participant.seed)[..8]);
        self.folder().join(format!("ceremony-{name}.plan"))
    }

    fn ceremony_file(&self) -> PathBuf {
        self.folder().join("ceremony.key")
    }

    fn folder(&self) -> &Path {
        gridsum_os::files::folder_of(&self.key_file)
    }
}

/// Names a file of secrets by their public keys, which the committee file has too.
fn public_digest(secrets: &OperatorSecrets) -> Hash {
    let coalitions = Vec::from_iter(secrets.coalitions.iter().map(|(set, secret)| (*set, secret.public())));
    gridsum_crypto::hash("gridsum/1 keys kept", &[&secrets.signing.public().0, &wire::encode(&coalitions)])
}

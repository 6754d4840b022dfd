//! `gridsum ceremony rotate`.

use super::own_workers::check_kept;
use super::patience::{Passing, Patience};
use super::{Folder, Output};
use crate::commands::backup::ADVICE;
use gridsum_ceremony::{CeremonyError, Rotation, RotationFile, decode};
use gridsum_client::access::Access;
use gridsum_client::reader::{Failure, Reader};
use gridsum_protocol::Operator;
use gridsum_protocol::committee::Member;
use gridsum_protocol::quoted::Quoted;
use serde::de::DeserializeOwned;
use serde_json::json;
use std::path::PathBuf;
use std::sync::Arc;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: Folder,
    /// The operators' own certificate authorities (PEM). Each is trusted only for the operator whose card names it
    #[arg(long, value_name = "FILE", env = "GRIDSUM_CA")]
    ca: Option<PathBuf>,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.folder.refuse_root()?;
    let previous = args.folder.adopted()?;
    let access = Access { ca_pem: args.ca.as_deref().map(gridsum_cli::read_ca).transpose()?, token: None };
    let reader = Reader::new(Arc::new(previous.clone()), &access)?;
    let rotation = Rotation::begin(args.folder.keys(), previous, &mut rand::rng())?;
    let member = Rotating { args, reader, rotation };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(member.run())
}

struct Rotating {
    args: Args,
    reader: Reader,
    rotation: Rotation,
}

impl Rotating {
    /// One run takes up one plan, so a member that keeps changing its card cannot fill the key folder.
    async fn run(&self) -> anyhow::Result<()> {
        let plan = self.rotation.plan(self.gather(RotationFile::Card, |_| Ok(())).await?)?;
        self.rotation.contribute(&plan)?;
        let contributions =
            self.gather(RotationFile::Contribution, |all| self.rotation.check(&plan, all)).await?;
        let (me, workers) = (self.rotation.me(), self.reader.committee().slices());
        let kept = self.rotation.keep_secrets(&plan, &contributions)?;
        self.args.patience.until(async || check_kept(&self.reader, me, workers, kept, "").await).await?;
        self.rotation.assent(&plan, &contributions)?;
        let check = |all: &[_]| plan.assemble(&contributions, all).map(drop);
        let assents = self.gather(RotationFile::Signature, check).await?;
        let committee = self.rotation.finish(&plan, &contributions, &assents)?;

        let (epoch, fingerprint) = (committee.terms().epoch, committee.fingerprint());
        let file = self.args.folder.keys().approved_file(&committee);
        self.args.output.print(
            json!({ "epoch": epoch, "fingerprint": fingerprint, "file": file }),
            format!(
                "Epoch {epoch} has new keys, and the fingerprint {fingerprint}.\nYour node signs for the handover \
                 once each of its workers has its pads, and `gridsum epoch wait {}` shows it adopted.\n{ADVICE}",
                file.display()
            ),
        );
        Ok(())
    }

    /// Waits for every member's file. One that fails the check may be left from an earlier run, and be replaced soon.
    async fn gather<T: DeserializeOwned>(
        &self,
        file: RotationFile,
        check: impl Fn(&[T]) -> Result<(), CeremonyError>,
    ) -> anyhow::Result<Vec<T>> {
        let committee = self.reader.committee();
        let attempt = async || {
            self.rotation.check_unrivalled()?;
            let members = committee.threshold().operators().zip(&committee.terms().members);
            let fetches = members.map(|(operator, member)| self.fetch(operator, member, file));
            let (mut all, mut missing) = (Vec::new(), Vec::new());
            for fetched in futures::future::join_all(fetches).await {
                fetched.map_or_else(|who| missing.push(who), |content| all.push(content));
            }
            anyhow::ensure!(missing.is_empty(), CeremonyError::Waiting(file.name(), missing.join(", ")));
            check(&all).map_err(|error| Passing(error.into()))?;
            Ok(all)
        };
        self.args.patience.until(attempt).await
    }

    /// An operator's own file comes through its node too, which shows that the others can have it.
    async fn fetch<T: DeserializeOwned>(
        &self,
        from: Operator,
        member: &Member,
        file: RotationFile,
    ) -> Result<T, String> {
        let who = format!("operator {from} ({})", Quoted(&member.name));
        match self.reader.source(from, 0).rotation_file(self.rotation.epoch(), file.name()).await {
            Ok(bytes) => decode(&bytes).map_err(|_| format!("{who}, whose file is unreadable")),
            Err(error) if matches!(error.failure, Failure::Absent(_)) => Err(who),
            Err(error) => Err(format!("{who}, whose node fails: {}", Quoted(&error.failure.to_string()))),
        }
    }
}

//! The options by which an operator names its anchor in a ceremony, or declines one.

use super::{Folder, KEY_FILE};
use anyhow::ensure;
use gridsum_anchor::{Key, PORT};
use gridsum_ceremony::{Address, files};
use gridsum_node::AnchorSettings;
use gridsum_node::recovery::FirstAnchor;
use std::path::PathBuf;

const ANCHOR_KEY: &str = "anchor.key";
const ADVICE: &str = "see \"The anchor\" in docs/operating.md";

#[derive(clap::Args)]
#[group(multiple = false)]
pub struct AnchorChoice {
    /// Where you will run `gridsum anchor`, on a second machine that is never restored with this one. The port defaults to 7600
    #[arg(long, value_name = "HOST[:PORT]", value_parser = parse_address)]
    anchor: Option<String>,
    /// Run without an anchor. A resumed snapshot or a clone of your node can then vote twice
    #[arg(long)]
    no_anchor: bool,
}

impl AnchorChoice {
    /// The same as [`Self::note_any`], but an operator's first ceremony stops here unless it has chosen.
    pub fn note(&self, folder: &Folder) -> anyhow::Result<()> {
        self.note_any(folder)?;
        ensure!(
            !folder.is_new() || has_chosen(folder),
            "say where your anchor will run, with --anchor HOST, or decline one with --no-anchor; {ADVICE}"
        );
        Ok(())
    }

    /// Keeps the choice in the key folder, so that every worker and spare has it, and makes the anchor's key.
    pub fn note_any(&self, folder: &Folder) -> anyhow::Result<()> {
        let Some(settings) = self.settings() else { return Ok(()) };
        let may_run = file(folder).with_file_name(ANCHOR_KEY).exists();
        let file = file(folder);
        gridsum_os::files::create_folder(gridsum_os::files::folder_of(&file), 0o700)?;
        settings.key_file.as_ref().map(|name| Key::establish(&file.with_file_name(name))).transpose()?;
        let head = "# Your anchor, as a ceremony was told. A table [anchor] in a node's settings replaces this file.";
        files::write_public(&file, format!("{head}\n{}", toml::to_string(&settings)?).as_bytes())?;
        if may_run { note_first(folder) } else { Ok(()) }
    }

    fn settings(&self) -> Option<AnchorSettings> {
        let (address, key_file) = self.anchor.clone().map(|it| (it, ANCHOR_KEY.into())).unzip();
        (address.is_some() || self.no_anchor).then_some(AnchorSettings {
            address,
            key_file,
            declined: self.no_anchor,
            dies_with_node: false,
        })
    }
}

/// Notes an anchor that runs already. That must come before the operator's key, so that no two copies of it differ in this.
fn note_first(folder: &Folder) -> anyhow::Result<()> {
    let operator_key = folder.dir.join(KEY_FILE);
    if operator_key.try_exists()? {
        return Ok(());
    }
    let file = FirstAnchor::file_beside(&operator_key);
    files::erase(&file)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    match runtime.block_on(FirstAnchor::meet(&operator_key)) {
        Ok(Some(first)) => files::write_public(&file, &first.encode())?,
        Ok(None) => {}
        Err(why) => eprintln!(
            "Your anchor cannot be reached {why}. So start your node before its first interval, or it needs one more peer."
        ),
    }
    Ok(())
}

/// What an operator has to do about its anchor, once the ceremony has written its settings.
pub fn next_step(folder: &Folder) -> Option<String> {
    if !has_chosen(folder) {
        let risk = "so a resumed snapshot or a clone of it can vote twice";
        return Some(format!("Your node has no anchor, {risk}. Give it one, or decline: {ADVICE}."));
    }
    let key = file(folder).with_file_name(ANCHOR_KEY);
    (key.exists() && !FirstAnchor::file_beside(&folder.dir.join(KEY_FILE)).exists())
        .then(|| format!("Copy {} to your anchor's machine, and start the anchor first.", key.display()))
}

fn has_chosen(folder: &Folder) -> bool {
    file(folder).exists()
}

fn file(folder: &Folder) -> PathBuf {
    AnchorSettings::file_beside(&folder.dir.join(KEY_FILE))
}

fn parse_address(text: &str) -> Result<String, &'static str> {
    let address =
        [text.to_owned(), format!("{text}:{PORT}")].into_iter().find(|it| Address::parse(it).is_some());
    address.ok_or("it must be a host, with or without a port, such as anchor.example or [2001:db8::1]:7600")
}

//! `gridsum roster review` and `gridsum roster approve`.

use crate::amending::refused;
use crate::exposure::Weakest;
use anstream::println;
use anyhow::ensure;
use gridsum_node::Config;
use gridsum_protocol::Hash;
use gridsum_protocol::application::Objection;
use gridsum_protocol::label::Label;
use gridsum_protocol::quoted::Quoted;
use gridsum_register::roster_csv::MeterList;
use gridsum_register::{ApprovalFolder, Review, WaitingRow};
use serde_json::json;
use std::collections::{BTreeMap, HashSet};
use std::fmt::Write;
use std::path::PathBuf;
use std::process::ExitCode;

/// Of the districts in which an attacker would need half as many meters, so many get a warning of their own.
const HALVED_NAMED_MAX: usize = 5;
/// An error may quote the register, which is somebody else's text.
const ERROR_CHARS_MAX: usize = 400;

/// A person who is asked types so many digits of the fingerprint, so that no `yes` in a script can stand in.
const DIGITS_ASKED: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    /// The settings of your running node, or of its first worker
    #[arg(long, value_name = "FILE", env = "GRIDSUM_CONFIG")]
    config: PathBuf,
    /// A CSV whose first column is meters to leave out. They go on waiting
    #[arg(long, value_name = "FILE")]
    leave_out: Option<PathBuf>,
    /// Only the rows that your register confirms, such as a day's moves and swaps. The others go on waiting
    #[arg(long)]
    confirmed: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct ApproveArgs {
    #[command(flatten)]
    review: Args,
    /// The fingerprint that `gridsum roster review` printed, with the same options. Without it, the rows are shown and you are asked
    #[arg(long, value_name = "HEX")]
    fingerprint: Option<Hash>,
}

pub fn review(args: &Args) -> anyhow::Result<ExitCode> {
    match args.read()? {
        (config, Some(review), others) => {
            let effects = Effects::of(&review, config.register.is_some());
            if args.json {
                println!("{}", effects.to_json());
            } else {
                let (text, fingerprint) = (effects.to_text()?, review.fingerprint());
                println!(
                    "{text}To approve them all, run `gridsum roster approve --fingerprint {fingerprint}`."
                );
                others.mention().iter().for_each(|mention| println!("{mention}"));
            }
        }
        (_, None, _) if args.json => println!("{}", json!({ "rows": [] })),
        (_, None, others) => println!("{}", others.none_is_meant()),
    }
    Ok(ExitCode::SUCCESS)
}

pub fn approve(ApproveArgs { review: args, fingerprint }: &ApproveArgs) -> anyhow::Result<ExitCode> {
    let (config, review, others) = args.read()?;
    crate::files::refuse_root_in(&config.key_file)?;
    let (review, fingerprint) = match (fingerprint, review) {
        (Some(fingerprint), review) => (review, *fingerprint),
        (None, None) => {
            let json = json!({ "approved": 0, "still_waiting": others.0 }).to_string();
            println!("{}", if args.json { json } else { others.none_is_meant() });
            return Ok(ExitCode::SUCCESS);
        }
        (None, Some(shown)) if ask(&Effects::of(&shown, config.register.is_some()))? => {
            (args.read()?.1, shown.fingerprint())
        }
        (None, Some(_)) => return refused(&"that is not the code, so nothing is approved"),
    };
    let Some(review) = review.filter(|review| review.fingerprint() == fingerprint) else {
        return refused(
            &"what waits is no longer what had that fingerprint; run `gridsum roster review` again",
        );
    };
    let (rows, path) = (review.rows.len(), ApprovalFolder::beside(&config.key_file).add(&review.approval())?);
    if args.json {
        println!("{}", json!({ "approved": rows, "file": path, "still_waiting": others.0 }));
    } else {
        println!(
            "Approved {rows} row(s). To take that back before they are adopted, remove {}.",
            path.display()
        );
        others.mention().iter().for_each(|mention| println!("{mention}"));
    }
    Ok(ExitCode::SUCCESS)
}

fn ask(effects: &Effects) -> anyhow::Result<bool> {
    let (code, mut answer) = (&effects.review.fingerprint().to_string()[..DIGITS_ASKED], String::new());
    eprintln!("{}To approve them all, type {code}", effects.to_text()?);
    std::io::stdin().read_line(&mut answer)?;
    Ok(answer.trim().eq_ignore_ascii_case(code))
}

/// A register's objection comes before any of these, so it has none.
fn is_confirmed(row: &WaitingRow) -> bool {
    use Objection::*;
    matches!(row.objection, Move | SmallDistrict | OverLimit | PartOfApproval | Disowned | LowerClass)
}

/// How many rows wait that the options leave out.
struct Others(usize);

impl Others {
    fn mention(&self) -> Option<String> {
        let advice = "See them with `gridsum roster review`, with neither --confirmed nor --leave-out.";
        (self.0 > 0).then(|| format!("{} other row(s) go on waiting. {advice}", self.0))
    }

    fn none_is_meant(&self) -> String {
        self.mention().map_or("No rows wait for your approval.".into(), |it| {
            format!("No row is to be approved, but {it}")
        })
    }
}

impl Args {
    fn read(&self) -> anyhow::Result<(Config, Option<Review>, Others)> {
        let config = Config::load(&self.config)?;
        ensure!(config.worker == 0, "only an operator's first worker judges rows; give its settings");
        ensure!(
            !self.confirmed || config.register.is_some(),
            "--confirmed needs a register; set `register` in {}",
            self.config.display()
        );
        let leave_out = self.leave_out.as_deref().map(MeterList::read).transpose()?.unwrap_or_default();
        let mut review = Review::read(&config.data_dir)?;
        let waiting: HashSet<_> = review.iter().flat_map(|it| &it.rows).map(|row| row.meter).collect();
        leave_out.check(|meter| waiting.is_empty() || waiting.contains(&meter), "has no row that waits")?;
        let leave_out: HashSet<_> = leave_out.meters().collect();
        if let Some(advice) =
            review.as_ref().and_then(|review| review.ceiling.advice().or(review.ceiling.warning()))
        {
            eprintln!("warning: {advice}.");
        }
        let is_meant =
            |row: &WaitingRow| !leave_out.contains(&row.meter) && (!self.confirmed || is_confirmed(row));
        let others = review.iter_mut().flat_map(|it| it.rows.extract_if(.., |row| !is_meant(row))).count();
        Ok((config, review.filter(|review| !review.rows.is_empty()), Others(others)))
    }
}

/// All that approving a review's rows would do.
struct Effects<'a> {
    review: &'a Review,
    has_register: bool,
    districts: BTreeMap<&'a str, Effect>,
    weakest: Weakest,
}

/// What the rows do to one district.
#[derive(Default, serde::Serialize)]
struct Effect {
    added: u64,
    changed: u64,
    removed: u64,
    moved_in: u64,
    moved_out: u64,
    /// The rows that were adopted without this operator's approval since its last, and that count against the limit.
    unattended: u64,
    /// This and the next are before and after.
    size: [u64; 2],
    attacker_needs: [u64; 2],
}

impl<'a> Effects<'a> {
    fn of(review: &'a Review, has_register: bool) -> Self {
        let mut districts = BTreeMap::<_, Effect>::new();
        for WaitingRow { from, to, .. } in &review.rows {
            let from = from.as_ref().filter(|(_, is_enrolled)| *is_enrolled).map(|(name, _)| name.as_str());
            match (from, to.as_ref().map(|(name, _)| name.as_str())) {
                (None, Some(to)) => districts.entry(to).or_default().added += 1,
                (Some(from), None) => districts.entry(from).or_default().removed += 1,
                (Some(from), Some(to)) if from == to => districts.entry(to).or_default().changed += 1,
                (Some(from), Some(to)) => {
                    districts.entry(from).or_default().moved_out += 1;
                    districts.entry(to).or_default().moved_in += 1;
                }
                (None, None) => {}
            }
        }
        let mut sizes: BTreeMap<_, _> =
            review.districts.iter().map(|(name, (size, _))| (name.as_str(), *size)).collect();
        for (name, effect) in &mut districts {
            let (was, unattended) = review.districts.get(*name).copied().unwrap_or_default();
            let is = (was + effect.added + effect.moved_in).saturating_sub(effect.removed + effect.moved_out);
            (effect.size, effect.unattended) = ([was, is], unattended);
            effect.attacker_needs = effect.size.map(|size| review.rule().attacker_needs(size));
            sizes.insert(name, is);
        }
        Self { review, has_register, districts, weakest: Weakest::of(review.rule(), sizes) }
    }

    /// The summary comes last, where it stays on the screen.
    fn to_text(&self) -> anyhow::Result<String> {
        let mut text = format!("Waiting for you: {} row(s)\n", self.review.rows.len());
        self.review.rows.iter().try_for_each(|row| writeln!(text, "  {}", describe(row)))?;
        let columns = "  added  changed  removed  moved in  moved out  unattended";
        writeln!(text, "\n{columns}  {:^18}  attacker needs  district", "size")?;
        for (name, effect) in &self.districts {
            let Effect { added, changed, removed, moved_in, moved_out, unattended, .. } = effect;
            let ([was, is], [needed, needs]) = (effect.size, effect.attacker_needs);
            write!(
                text,
                "{added:>7}  {changed:>7}  {removed:>7}  {moved_in:>8}  {moved_out:>9}  {unattended:>10}  "
            )?;
            writeln!(text, "{was:>7} -> {is:<7}  {needed:>5} -> {needs:<5}  {}", Quoted(name))?;
        }
        writeln!(text, "\n{}", self.weakest)?;
        self.warnings().iter().try_for_each(|warning| writeln!(text, "WARNING: {warning}"))?;
        Ok(text)
    }

    fn to_json(&self) -> serde_json::Value {
        let row = |row: &WaitingRow| {
            let (district, keys) = row.to.as_ref().map(|(district, keys)| (district, keys)).unzip();
            json!({
                "meter": row.meter.to_string(), "from": row.from.as_ref().map(|(name, _)| name),
                "district": district, "class": keys.map(|e| e.class), "signing_key": keys.map(|e| e.signing_key),
                "exchange_key": keys.map(|e| e.exchange_key), "why": row.objection,
            })
        };
        json!({
            "fingerprint": self.review.fingerprint(),
            "rows": Vec::from_iter(self.review.rows.iter().map(row)),
            "districts": self.districts,
            "weakest": self.weakest,
            "warnings": self.warnings(),
        })
    }

    fn warnings(&self) -> Vec<String> {
        let count = |is_meant: &dyn Fn(&WaitingRow) -> bool| {
            Some(self.review.rows.iter().filter(|row| is_meant(row)).count()).filter(|count| *count > 0)
        };
        let is_confirmed = |row: &WaitingRow| self.has_register && is_confirmed(row);
        let invented = count(&|row| row.to.is_some() && !is_confirmed(row)).map(|count| {
            format!(
                "no register confirms {count} of these meters. An invented meter looks like any other, and each \
                 that you approve counts towards what an attacker needs, together with all earlier ones."
            )
        });
        let removed = count(&|row| row.to.is_none() && !is_confirmed(row)).map(|count| {
            format!("no register confirms {count} of these removals. Every four lower what an attacker needs by one.")
        });
        let disowned = count(&|row| row.objection == Objection::Disowned).map(|count| {
            format!(
                "{count} row(s) wait until the utility also removes the meters that your register says are gone, \
                 moves them, or enrols their new keys. Approving these rows alone lets none of them through."
            )
        });
        let renaming = count(&|row| row.objection == Objection::Renaming).map(|count| {
            format!(
                "{count} row(s) rename a district, whose totals would be refused. Even if you approve them, they wait until \
                 all its meters move at once, and your register gives its other name in the column `also`."
            )
        });
        let lowered = count(&|row| row.lowers_class).map(|count| {
            format!(
                "{count} industrial meter(s) would be households under the same key. One that was set up as industrial then \
                 has every reading refused, and needs a new key instead."
            )
        });
        let on_word = |(name, it): (&&str, &Effect)| {
            Some((*self.review.unconfirmed.get(*name)?, it.attacker_needs[1], Quoted(name).to_string()))
        };
        let on_word = self.districts.iter().filter(|(_, it)| it.size[1] > 0).filter_map(on_word);
        let on_word = on_word.min_by_key(|(keys, needs, _)| needs.saturating_sub(*keys)).map(|(keys, needs, name)| {
            format!("{keys} key(s) in {name} rest on the utility's word alone, of the {needs} that it would need there.")
        });
        let needs = |name: &str, when: usize| {
            let size = self.review.districts.get(name).map_or(0, |(size, _)| *size);
            self.districts
                .get(name)
                .map_or(self.review.rule().attacker_needs(size), |it| it.attacker_needs[when])
        };
        let is_exposed = |row: &WaitingRow| {
            let moved = row.from.as_ref().zip(row.to.as_ref()).filter(|((from, _), (to, _))| from != to);
            moved.is_some_and(|((from, _), (to, _))| 2 * needs(to, 1) <= needs(from, 0))
        };
        let exposed = count(&is_exposed).map(|count| {
            format!("{count} home(s) would move to where an attacker needs half as many meters, or fewer.")
        });
        let halved = self
            .districts
            .iter()
            .filter(|(_, it)| it.size[1] > 0 && 2 * it.attacker_needs[1] <= it.attacker_needs[0]);
        let halved = halved.map(|(name, Effect { attacker_needs: [needed, needs], .. })| {
            format!("in {} an attacker would need {needs} meters, where it now needs {needed}.", Quoted(name))
        });
        // The utility chooses how many districts there are, and must not scroll the other warnings away with them.
        let mut halved: Vec<_> = halved.collect();
        let unnamed = halved.drain(halved.len().min(HALVED_NAMED_MAX)..).count();
        halved.extend((unnamed > 0).then(|| format!("the need also halves in {unnamed} more district(s).")));
        let unreadable = self
            .review
            .register_error
            .as_deref()
            .map(|error| error.escape_debug().take(ERROR_CHARS_MAX).collect());
        unreadable
            .into_iter()
            .chain(invented)
            .chain(removed)
            .chain(disowned)
            .chain(renaming)
            .chain(lowered)
            .chain(on_word)
            .chain(halved)
            .chain(exposed)
            .collect()
    }
}

fn describe(WaitingRow { meter, from, to, objection, is_planned, .. }: &WaitingRow) -> String {
    let what = match (from, to) {
        (Some((from, _)), Some((to, _))) if from != to => {
            format!("moved from {} to {}", Quoted(from), Quoted(to))
        }
        (Some((_, true)), Some((to, _))) => format!("changed in {}", Quoted(to)),
        (_, Some((to, _))) => format!("added to {}", Quoted(to)),
        (from, None) => format!("removed from {}", Quoted(from.as_ref().map_or("", |(name, _)| name))),
    };
    let key = to
        .as_ref()
        .map(|(_, row)| format!(", {:?}, key {}", row.class, hex::encode(&row.signing_key.0[..8])));
    let planned = if *is_planned { ", not installed yet" } else { "" };
    format!("meter {} {what}{}{planned}: {objection}", Label(*meter), key.unwrap_or_default().to_lowercase())
}

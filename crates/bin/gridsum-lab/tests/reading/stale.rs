//! What two liars can make a reader believe while the other operators are jammed. The operators are stand-ins.

use crate::stand_ins::of_no_meters;
use Plays::{Babbles, Denies, Jammed, Serves};
use axum::Router;
use axum::extract::Path;
use axum::http::StatusCode;
use axum::routing::get;
use gridsum_client::now_ms;
use gridsum_fixtures::played::{Signers, rehearse};
use gridsum_fixtures::process::{Guarded, expect};
use gridsum_protocol::amendment::{Amendment, Change};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::history::{Adoption, History};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::status::Status;
use gridsum_protocol::{Hash, Interval, Operator, wire};
use parking_lot::Mutex;
use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::sync::Arc;
use tempfile::TempDir;
use tokio::runtime::Runtime;

/// The interval whose totals came out five minutes ago.
const NOW: Interval = 100;

#[derive(Clone, Copy)]
enum Plays {
    Jammed,
    /// Has these totals as its latest, or by any number. It knows of no handover, and of no adoption.
    Serves(Interval),
    /// Says that it has nothing.
    Denies,
    /// Answers with nonsense.
    Babbles,
}

const LIVE: Plays = Serves(NOW);

#[test]
fn one_liar_cannot_pass_off_an_old_interval_as_the_latest() {
    let it = Stage::new();
    it.cast(&[Serves(0)]);
    for command in ["totals", "totals --json", "totals --operator 1", "audit", "export --out bundle"] {
        let output = it.command(command).output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(error.contains("stale") && error.contains("overdue"), "{command}: {output:?}");
        assert_eq!((output.status.code(), &output.stdout[..]), (Some(3), &[][..]));
    }
    assert!(!it.folder.path().join("bundle").exists());
}

#[test]
fn the_latest_takes_three_answers_that_each_fit_the_clock() {
    let it = Stage::new();
    let old = Serves(NOW - 1);
    for (cast, why) in [
        (&[LIVE, LIVE][..], "only 2 gave recent totals"),
        (&[LIVE, LIVE, old, old, Denies, Denies, Babbles], "only 2 gave recent totals"),
        (&[old; 7], "interval 99, and by this machine's clock"),
        (&[Serves(NOW + 1); 7], "has not closed"),
    ] {
        it.cast(cast);
        let error = expect(3, &mut it.command("totals"));
        assert!(error.contains("stale") && error.contains(why), "{error}");
    }
    for cast in [&[LIVE; 3][..], &[Serves(0), old, LIVE, LIVE, LIVE]] {
        it.cast(cast);
        assert!(expect(0, &mut it.command("totals --json")).contains("\"interval\":100"));
    }
}

#[test]
fn a_retired_committee_is_not_believed_on_the_word_of_two() {
    // Whoever holds retired keys can sign anything, and will not mention the handover.
    let it = Stage::new();
    it.cast(&[LIVE, LIVE]);
    assert!(expect(3, &mut it.command("totals --interval 100")).contains("has not been replaced"));
    expect(0, &mut it.command("totals --interval 100 --operator 1"));
    it.cast(&[LIVE, Denies, Denies]);
    expect(0, &mut it.command("totals --interval 100"));

    // No handover can take effect in less than the notice, which is 12 intervals.
    for (interval, code) in [(11, 0), (12, 3)] {
        it.cast(&[Serves(interval)]);
        expect(code, &mut it.command(&format!("totals --interval {interval}")));
    }
}

#[test]
fn two_liars_cannot_say_that_totals_are_unpublished_wrong_or_on_time() {
    let it = Stage::new();
    for cast in [[Denies; 2], [Babbles; 2]] {
        it.cast(&cast);
        assert!(expect(3, &mut it.command("totals --interval 5")).contains("cannot fetch"));
    }
    it.cast(&[Denies; 3]);
    assert!(expect(3, &mut it.command("totals --interval 5")).contains("not published"));
    it.cast(&[Babbles; 3]);
    expect(1, &mut it.command("totals --interval 5"));

    it.cast(&[LIVE; 2]);
    assert!(!expect(3, &mut it.command("status")).contains("No total is late"));
    it.cast(&[LIVE; 3]);
    expect(0, &mut it.command("status"));
}

#[test]
fn a_history_ends_only_where_a_quorum_of_those_in_charge_say_so() {
    let it = Stage::new();
    it.cast(&[LIVE; 4]);
    assert!(expect(3, &mut it.command("history")).contains("stale"));
    it.cast(&[LIVE; 5]);
    expect(0, &mut it.command("history"));

    // All seven have handed over, to operators who are out of reach, and so hear of no later adoption.
    *it.troupe.adoption.lock() = Some(it.troupe.hand_over());
    it.cast(&[LIVE; 7]);
    assert!(expect(3, &mut it.command("history")).contains("stale"));
}

#[test]
fn a_follower_is_told_when_the_next_interval_is_overdue() {
    let it = Stage::new();
    it.cast(&[Serves(5); 7]);
    let mut command = it.command("totals --interval 5 --follow");
    let (_follower, mut log) = Guarded::logging(command.stdout(Stdio::null()));
    let warning = log.next().unwrap();
    assert!(warning.contains("interval 5 is stale"), "{warning}");
}

/// Seven operators behind one port, and their committee file.
struct Stage {
    troupe: Arc<Troupe>,
    folder: TempDir,
    _runtime: Runtime,
}

impl Stage {
    fn new() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let mut rehearsal = rehearse(7, |operator| format!("http://{address}/{operator}"));
        let schedule = &mut rehearsal.terms.schedule;
        schedule.first_close_ms = now_ms() - 300_000 - schedule.cutoff(NOW);
        let committee = Arc::new(rehearsal.sign().unwrap());
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("committee.toml"), committee.to_toml()).unwrap();

        let troupe =
            Arc::new(Troupe { rehearsal, committee, cast: Mutex::default(), adoption: Mutex::default() });
        let (serving, runtime) = (troupe.clone(), Runtime::new().unwrap());
        let answer = move |Path((operator, path)): Path<(u8, String)>| {
            std::future::ready(serving.answer(Operator(operator), &path))
        };
        let router = Router::new().route("/{operator}/v1/{*path}", get(answer));
        listener.set_nonblocking(true).unwrap();
        runtime
            .spawn(async { axum::serve(tokio::net::TcpListener::from_std(listener).unwrap(), router).await });
        Self { troupe, folder, _runtime: runtime }
    }

    /// The first operators play these parts, and the rest are jammed.
    fn cast(&self, parts: &[Plays]) {
        *self.troupe.cast.lock() = parts.to_vec();
    }

    fn command(&self, arguments: &str) -> Command {
        crate::command(self.folder.path(), arguments)
    }
}

struct Troupe {
    rehearsal: Rehearsal,
    committee: Arc<Committee>,
    cast: Mutex<Vec<Plays>>,
    adoption: Mutex<Option<Adoption>>,
}

impl Troupe {
    fn answer(&self, operator: Operator, path: &str) -> Result<Vec<u8>, (StatusCode, &'static str)> {
        let interval = match self.cast.lock().get(operator.index()).copied().unwrap_or(Jammed) {
            Jammed => return Err((StatusCode::SERVICE_UNAVAILABLE, "")),
            Denies => return Err(crate::DENIAL),
            Babbles => return Ok(b"nonsense".into()),
            Serves(interval) => interval,
        };
        match (path, &*self.adoption.lock()) {
            ("adoptions/0", Some(adoption)) => Ok(wire::encode_versioned(adoption)),
            ("status", _) => Ok(serde_json::to_vec(&status(operator, interval + 1)).unwrap()),
            _ if path.starts_with("intervals/") => {
                let publication = self.all().publish(interval, of_no_meters());
                Ok(serde_json::to_vec(&publication).unwrap())
            }
            _ => Err(crate::DENIAL),
        }
    }

    fn all(&self) -> Signers<'_> {
        Signers { of: &self.rehearsal, count: 7, roster: Hash::default() }
    }

    fn hand_over(&self) -> Adoption {
        let mut next = rehearse(7, |_| "http://127.0.0.1:1".into());
        (next.terms.epoch, next.terms.previous) = (1, self.committee.fingerprint());
        next.terms.schedule = *self.committee.schedule();
        let change = Change::Committee(Box::new(next.sign().unwrap().file().clone()));
        let place = History::new(self.committee.clone()).next_place();
        self.all().adopt(3, Amendment::sign(place, change, &self.rehearsal.utility))
    }
}

fn status(operator: Operator, next: Interval) -> Status {
    let (version, intervals, peers) = Default::default();
    Status {
        operator,
        worker: 0,
        version,
        now_ms: now_ms(),
        trouble: None,
        dropped: Default::default(),
        load: None,
        certificate_expires_ms: None,
        next,
        intervals,
        sitting_out: Vec::new(),
        peers,
    }
}

//! Stand-ins for a committee's workers, each of which serves a world truthfully or tells one kind of lie.

use crate::receipts::{false_root, slander};
use crate::world::{INTERVAL, World};
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, routing::get};
use gridsum_client::access::Access;
use gridsum_client::now_ms;
use gridsum_client::reader::Reader;
use gridsum_protocol::evidence::Accusation;
use gridsum_protocol::list::Page;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::{Slice, wire};
use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::time::sleep;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    /// Answers 404.
    Lacking,
    /// Is honest, but no longer keeps the stubs.
    Pruned,
    /// Never answers.
    Hanging,
    /// Is honest, but takes 4 s over the stubs.
    Dawdling,
    /// Is honest, but its second worker has nothing until a request waits for the totals.
    Lagging,
    /// Is honest, but breaks off so many answers for each file, as a mirror does that needs the room.
    Crowded(u8),
    /// Answers without end.
    Flooding,
    /// Says that each answer has 20 GB, and sends none of it.
    Boasting,
    /// Changes one thing in every answer.
    Tampering,
    /// Serves the signed totals of the interval before.
    Stale,
}

/// Serves `world` from one port, with operator `i` behaving as `conduct[i - 1]`.
pub async fn serve(mut world: World, conduct: [Conduct; 7]) -> (Arc<World>, Reader) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    for (index, member) in world.rehearsal.terms.members.iter_mut().enumerate() {
        for (slice, worker) in member.workers.iter_mut().enumerate() {
            worker.url = format!("http://{}/{index}/{slice}", listener.local_addr().unwrap());
        }
    }
    // The world's interval has just closed.
    let schedule = &mut world.rehearsal.terms.schedule;
    schedule.first_close_ms = now_ms() - INTERVAL * schedule.interval_ms;
    world.committee = world.rehearsal.sign().unwrap();
    world.sign();
    let reader = Reader::new(Arc::new(world.committee.clone()), &Access::default()).unwrap();
    let world = Arc::new(world);
    let router = Router::new().route("/{index}/{slice}/v1/{*path}", get(answer));
    tokio::spawn(
        axum::serve(listener, router.with_state((world.clone(), conduct, Arc::default()))).into_future(),
    );
    (world, reader)
}

/// What has been asked so far.
#[derive(Default)]
struct Seen {
    wait: AtomicBool,
    paths: Mutex<HashSet<(Slice, String)>>,
}

async fn answer(
    State((world, conduct, seen)): State<(Arc<World>, [Conduct; 7], Arc<Seen>)>,
    Path((index, slice, path)): Path<(usize, Slice, String)>,
    Query(query): Query<HashMap<String, String>>,
) -> Response {
    let mut published = world.published.clone();
    let mut stubs: Vec<_> =
        world.stubs.values().filter(|s| world.committee.slice_of(s.meter) == slice).cloned().collect();
    published.roster = world.first_roster.clone();
    let mut evidence = false_root(&world, 7);
    match conduct[index] {
        Conduct::Dawdling if path.ends_with("stubs") && slice == 0 => sleep(Duration::from_secs(4)).await,
        Conduct::Lagging if query.get("wait_ms").is_some_and(|ms| ms != "0") => {
            seen.wait.store(true, Relaxed)
        }
        Conduct::Lagging if slice == 1 && !seen.wait.load(Relaxed) => {
            return crate::DENIAL.into_response();
        }
        Conduct::Crowded(cuts)
            if (0..cuts).any(|cut| seen.paths.lock().unwrap().insert((slice, format!("{path} {cut}")))) =>
        {
            return Body::from_stream(futures::stream::iter([Ok(vec![0]), Err("cut")])).into_response();
        }
        Conduct::Pruned if path.ends_with("stubs") => return StatusCode::GONE.into_response(),
        Conduct::Honest | Conduct::Pruned | Conduct::Dawdling | Conduct::Lagging | Conduct::Crowded(_) => {}
        Conduct::Lacking => return crate::DENIAL.into_response(),
        Conduct::Hanging => std::future::pending().await,
        Conduct::Flooding => {
            let spaces = futures::stream::repeat(Ok::<_, String>(vec![b' '; 1 << 16]));
            return Body::from_stream(spaces).into_response();
        }
        Conduct::Boasting => {
            let nothing = futures::stream::pending::<Result<Vec<u8>, String>>();
            return ([("content-length", "20000000000")], Body::from_stream(nothing)).into_response();
        }
        Conduct::Tampering => {
            published.publication.statements[0].counted += 1;
            published.roster = Roster::new([]).unwrap();
            published.lists[usize::from(slice)][0][0].report.0[0] ^= 1;
            stubs[0].hidden.0[0] ^= 1;
            evidence = slander(&world, 1);
        }
        Conduct::Stale => {
            let signed = &mut published.publication.signed;
            signed.summary.interval -= 1;
            signed.signatures = (1..=5).map(|operator| world.endorse(operator, &signed.summary)).collect();
        }
    }

    let (publication, lists) = (&published.publication, &published.lists[usize::from(slice)]);
    let position = publication.position(query.get("district").map(String::as_str)).unwrap();
    match path.split('/').collect::<Vec<_>>()[..] {
        ["rosters", _] => published.roster.encode().into_response(),
        ["evidence"] => Json([Accusation(evidence)]).into_response(),
        ["intervals", _] => Json(publication).into_response(),
        [.., "total"] => Json(publication.total(position)).into_response(),
        [.., "list"] => Json(Page::of(&lists[position], query["page"].parse().unwrap())).into_response(),
        [.., "entries"] => in_pieces(lists.iter().flatten().flat_map(wire::encode).collect()),
        [.., "stubs"] => in_pieces(gridsum_protocol::stub::encode_run(&stubs)),
        _ => crate::DENIAL.into_response(),
    }
}

/// Cuts a body where no record ends.
fn in_pieces(bytes: Vec<u8>) -> Response {
    let pieces: Vec<_> = bytes.chunks(1001).map(|piece| Ok::<_, String>(piece.to_vec())).collect();
    Body::from_stream(futures::stream::iter(pieces)).into_response()
}

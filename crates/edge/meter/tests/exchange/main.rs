//! Exchanges against model operators and gateways, on a model network whose clock jumps.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

mod crowding;
mod custody;
mod direct;
mod mesh;
mod network;
mod notes;
#[allow(dead_code, reason = "it is what `gridsum mesh` and the ceremony plan by")]
#[path = "../../../../bin/gridsum/src/mesh.rs"]
mod plan;
mod relayed;
mod round;
mod servers;
mod shared_links;
mod sizes;
mod stalls;
mod via_gateway;

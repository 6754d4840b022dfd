//! Checks a published interval with nothing but the committee file and public data.
//!
//! An [`Audit`] is handed the data and does no I/O. It checks the statements against the roster and the rules,
//! the lists against the statements, and each listed report against the lists, and it ends in a [`Conclusion`]
//! that names every [`Finding`]. It holds one slice at a time. The data comes from the operators ([`online`]) or from a file ([`bundle`]).
//! What only the lists of many intervals show is in [`flapping`], and what an auditor keeps of each in a [`record`].
//!
//! # Example
//!
//! Audits an interval of 60 meters. Then the whole committee signs a total that is 1 Wh too high, and is found out.
//!
//! ```
//! use gridsum_audit::{Audit, Claims};
//! use gridsum_protocol::slice_roster::SliceRoster;
//! use gridsum_protocol::totals::Outcome;
//! # #[allow(dead_code)]
//! # #[path = "../tests/audit/world.rs"]
//! # mod world;
//!
//! fn passes(world::World { committee, published, stubs, .. }: &world::World) -> bool {
//!     let stubs: Vec<_> = stubs.values().cloned().collect();
//!     let mut audit = Audit::new(committee, published.publication.clone(), Claims::default());
//!     for (list, slice) in published.lists.iter().zip(0..) {
//!         let roster = SliceRoster::new(&published.roster, |meter| committee.slice_of(meter) == slice);
//!         audit.next_slice(roster, list.clone()).add_stubs(&stubs);
//!     }
//!     let conclusion = audit.conclude();
//!     conclusion.findings.iter().for_each(|finding| println!("{finding}"));
//!     conclusion.passed()
//! }
//!
//! // A test committee, with all its keys at hand.
//! let mut world = world::World::new(&[60]);
//! assert!(passes(&world));
//!
//! if let Outcome::Published { wh, .. } = &mut world.published.publication.statements[0].outcome {
//!     *wh += 1;
//! }
//! world.sign();
//! assert!(world.published.publication.verify(&world.committee).is_ok(), "the signatures are good");
//! assert!(!passes(&world));
//! ```

mod audit;
pub mod bundle;
mod finding;
pub mod flapping;
mod list;
pub mod online;
pub mod record;
mod statements;
mod sums;
mod turns;
mod verdicts;

pub use audit::{Audit, Claims, Conclusion, EvidenceError, Offence, Receipted, SliceAudit};
pub use finding::{FINDINGS_MAX, Finding, Flaw, Subject};

//! What is pruned, and what outlasts it.

use crate::site::{Site, until};
use crate::support::{expect, gridsum};
use gridsum_client::access::Access;
use std::cell::RefCell;
use std::collections::BTreeSet;

#[test]
fn totals_and_an_exported_bundle_outlast_the_reports_and_the_list() {
    let mut site = Site::prepare("http");
    site.nodes[0].configure("[retention]\nreports = 1\nlists = 2");
    site.start_all();
    let burst = site.burst();
    let (k, folder) = (burst.interval, site.folder.path());
    let run = |arguments: &str| expect(0, gridsum(arguments).current_dir(folder));
    run(&format!("export --committee committee.toml --interval {k} --wait 90 --out bundle"));

    let data = site.nodes[0].folder.data();
    let links = ["lists", "stubs"].map(|kind| data.join(format!("public/{kind}/{k}")));
    let files = ["spool", "ledger", "votes"].map(|kind| data.join(format!("store/{kind}-{k}")));
    let shelved =
        ["store/lists", "store/listed", "store/rounds"].map(|kind| data.join(format!("{kind}/{k:016x}")));
    let status = |path: &str| {
        let url = format!("http://{}/v1/intervals/{k}{path}", site.nodes[0].public.address());
        site.get(&Access::default(), &url).map(|(status, _)| status)
    };
    // A download that is under way as its file is pruned is cut off. That can happen once for each file.
    let cut_off = RefCell::new(BTreeSet::new());
    let status_unless_cut_off = |path| {
        let status = status(path);
        assert!(status.is_some() || cut_off.borrow_mut().insert(path), "{path} has failed twice");
        status
    };
    until("readers are told that they are gone", || {
        (["/stubs", "/entries"].map(status_unless_cut_off) == [Some(410); 2]).then_some(())
    });
    until("the files are gone", || {
        files.iter().chain(&shelved).chain(&links).all(|file| !file.exists()).then_some(())
    });
    assert_eq!(status(""), Some(200));

    site.nodes.iter_mut().for_each(|node| node.kill());
    expect(0, gridsum("audit --committee committee.toml --bundle bundle").current_dir(site.folder.path()));
}

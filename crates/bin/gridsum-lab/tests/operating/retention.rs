//! What is pruned, and what outlasts it.

use crate::site::{Site, until};
use crate::support::gridsum;
use gridsum_client::access::Access;
use gridsum_fixtures::process::expect;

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
    let url = |path: &str| format!("http://{}/v1/intervals/{k}{path}", site.nodes[0].public.address());
    let status = |path| site.get(&Access::default(), &url(path)).unwrap().0;
    // A download that is under way as its file is pruned is cut off. The file is then gone.
    let status_while_pruning = |path| match site.get_or_cut_off(&Access::default(), &url(path)).unwrap() {
        (status, Some(_)) => status,
        (first, None) => {
            assert_eq!([first, status(path)], [200, 410], "{path} was cut off");
            410
        }
    };
    until("readers are told that they are gone", || {
        (["/stubs", "/entries"].map(status_while_pruning) == [410; 2]).then_some(())
    });
    until("the files are gone", || {
        files.iter().chain(&shelved).chain(&links).all(|file| !file.exists()).then_some(())
    });
    assert_eq!(status(""), 200);

    site.nodes.iter_mut().for_each(|node| node.kill());
    expect(0, gridsum("audit --committee committee.toml --bundle bundle").current_dir(site.folder.path()));
}

#[test]
fn a_node_says_at_its_start_that_its_disk_cannot_hold_its_retention() {
    let mut site = Site::prepare("http");
    site.nodes[0].configure("[retention]\nlists = 1_000_000_000_000");
    site.start_all();
    until("it warns", || site.nodes[0].log().find("for retention.lists = 1000000000000"));
    assert!(!site.nodes[1].log().contains("the disk is too small"));
}

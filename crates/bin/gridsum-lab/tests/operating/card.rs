//! A node that is not where its card says, `gridsum node --check`, and a certificate near its end.

use crate::site::{Node, Site, until};
use crate::support::{gridsum, town};
use gridsum_fixtures::process::expect;
use gridsum_lab::testbed::Port;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

/// With these settings overridden. The lab's nodes may be behind its proxies, and these are not.
fn node_with(node: &Node, settings: &[(&str, &str)]) -> Command {
    let mut command = node.command();
    let settings = [("FORWARDED", "false")].iter().chain(settings);
    command.envs(settings.map(|(name, value)| (format!("GRIDSUM_NODE_{name}"), value)));
    command
}

fn check(code: i32, node: &Node, settings: &[(&str, &str)]) -> String {
    expect(code, node_with(node, settings).arg("--check"))
}

#[test]
fn check_passes_before_a_node_starts_and_beside_it_and_writes_nothing() {
    let mut site = Site::prepare("https");
    site.certify(365);
    fs::remove_dir_all(site.nodes[0].folder.data()).unwrap();
    assert_eq!(check(0, &site.nodes[0], &[]).matches("ok      it can be reached").count(), 4);
    assert!(!site.nodes[0].folder.data().exists());
    site.start_all();
    assert_eq!(check(0, &site.nodes[0], &[]).matches("ok      it can be reached").count(), 4);
    for path in ["tcp", "udp", "peer", "upload"] {
        let series = format!("gridsum_reachable{{path={path:?}}}");
        until("it has reached itself", || site.metric(0, &series).filter(|&up| up == 1.0));
    }
}

#[test]
fn check_names_each_mistake() {
    let mut site = Site::prepare("https");
    assert!(check(1, &site.nodes[0], &[]).contains("the settings have no [tls]"));
    site.certify(365);
    let (node, port) = (&site.nodes[0], Port::reserve().unwrap());
    let (elsewhere, other_host) =
        (port.address().to_string(), format!("127.0.0.2:{}", node.public.address().port()));
    let other_key = site.nodes[1].tls().join("key.pem");
    for (settings, said) in [
        (&[("LISTEN", &*elsewhere)][..], "but `listen` has port"),
        (&[("UPLOAD_LISTEN", &elsewhere)], "but `upload_listen` has port"),
        (&[("PEER_LISTEN", &elsewhere)], "but `peer_listen` has port"),
        (&[("PEER_LISTEN", &elsewhere), ("FORWARDED", "true")], "FAILED  it can be reached by peers"),
        (&[("LISTEN", &other_host)], "FAILED  it can be reached over TCP"),
        (&[("LISTEN", &other_host)], "FAILED  it can be reached over UDP"),
        (&[("TLS__KEY", other_key.to_str().unwrap())], "do not make a pair"),
        (&[("ROSTER", "absent")], "FAILED  the committee file, the roster"),
        (&[("DATA_DIR", "roster/data")], "is not a folder"),
    ] {
        let text = check(1, node, settings);
        assert!(text.contains(said), "{text}");
    }

    fs::remove_dir_all(node.tls()).unwrap();
    expect(0, gridsum("certificate --host elsewhere.example --out").arg(node.tls()));
    assert_eq!(check(1, node, &[]).matches("its card names the authority").count(), 2);

    drop(site);
    let mut site = Site::prepare_with("https", &town(&[("A", 60)]), "elsewhere.example");
    site.certify(365);
    assert!(check(1, &site.nodes[0], &[]).contains("not valid for name"));
}

#[test]
fn check_finds_another_operator_at_its_address() {
    let mut site = Site::prepare("http");
    let [public, upload] =
        [&site.nodes[0].public, &site.nodes[0].upload].map(|port| port.address().to_string());
    let command = node_with(&site.nodes[1], &[("LISTEN", &public), ("UPLOAD_LISTEN", &upload)]);
    site.nodes[1].start_as(command);
    until("the other is up", || site.admin(1, "/healthz"));
    until("so is its mirror", || std::net::TcpStream::connect(&public).ok());
    assert_eq!(check(1, &site.nodes[0], &[]).matches("another server answers there").count(), 2);
}

#[test]
fn a_node_on_the_wrong_port_says_so_and_is_not_ready() {
    let (mut site, elsewhere) = (Site::prepare("http"), Port::reserve().unwrap());
    let command = node_with(&site.nodes[0], &[("LISTEN", &elsewhere.address().to_string())]);
    site.nodes[0].start_as(command);
    let (status, why) = until("it is up", || site.admin(0, "/readyz"));
    assert!(status == 503 && why.contains("but `listen` has port"), "{why}");
    for line in ["but `listen` has port", "cannot be reached over TCP", "cannot be reached over UDP"] {
        until(&format!("the log says {line}"), || site.nodes[0].log().find(line));
    }
    let reachable = |path| site.metric(0, &format!("gridsum_reachable{{path={path:?}}}"));
    assert_eq!(["tcp", "udp", "peer"].map(reachable), [0.0, 0.0, 1.0].map(Some));
}

#[test]
fn status_finds_a_port_that_is_forwarded_for_tcp_only() {
    let (mut site, inside) = (Site::prepare("http"), Port::reserve().unwrap());
    let (outside, inside) = (site.nodes[0].public.address(), inside.address());
    let listener = site.runtime.block_on(tokio::net::TcpListener::bind(outside)).unwrap();
    site.runtime.spawn(async move {
        while let Ok((mut caller, _)) = listener.accept().await {
            tokio::spawn(async move {
                tokio::io::copy_bidirectional(&mut caller, &mut tokio::net::TcpStream::connect(inside).await?)
                    .await
            });
        }
    });
    let command = node_with(&site.nodes[0], &[("LISTEN", &inside.to_string()), ("FORWARDED", "true")]);
    site.nodes[0].start_as(command);
    site.start_all();
    until("only that node is named", || {
        let text = String::from_utf8(site.status("").output().unwrap().stdout).unwrap();
        text.lines().filter(|line| line.contains("over UDP")).map(|line| &line[..1]).eq(["1"]).then_some(())
    });
}

#[test]
fn a_certificate_near_its_end_is_pointed_out_and_renewed_with_a_key_kept_elsewhere() {
    let mut site = Site::prepare("https");
    site.certify(10);
    site.start_all();
    let (node, warning) = (&site.nodes[0], "its certificate expires within 10 days");
    assert!(check(1, node, &[]).contains(warning));
    until("it is logged", || node.log().find(warning));
    let warned = || {
        let output = site.status("--ca ca.pem").output().unwrap();
        String::from_utf8(output.stdout).unwrap().matches(warning).count()
    };
    until("status warns of all four", || (warned() == 4).then_some(()));

    let (key, safe) = (node.tls().join("key.pem"), site.folder.path().join("safe"));
    fs::rename(node.tls().join("ca-key.pem"), &safe).unwrap();
    fs::set_permissions(&key, fs::Permissions::from_mode(0o640)).unwrap();
    let old_key = fs::read(&key).unwrap();
    assert!(expect(3, gridsum("certificate --renew --out").arg(node.tls())).contains("--ca-key"));
    expect(0, gridsum("certificate --renew --out").arg(node.tls()).arg("--ca-key").arg(safe));
    assert_ne!(fs::read(&key).unwrap(), old_key);
    assert_eq!(key.metadata().unwrap().permissions().mode() & 0o777, 0o640);
    until("the node has taken it up", || node.log().find("now serving the renewed certificate"));
    check(0, node, &[]);
    until("status warns of the other three", || (warned() == 3).then_some(()));

    // OpenSSL reads name constraints in its own way, and Python's clients use it too.
    let mut curl = Command::new("curl");
    curl.current_dir(site.folder.path()).args([
        "--silent",
        "--show-error",
        "--noproxy",
        "*",
        "--cacert",
        "ca.pem",
    ]);
    assert_eq!(expect(0, curl.arg(format!("https://{}/healthz", node.public.address()))), "ok\n");
}

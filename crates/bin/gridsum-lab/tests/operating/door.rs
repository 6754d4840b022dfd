//! TLS and tokens on real nodes, set up with the public commands.

use crate::site::{Site, refusal, until};
use crate::support::gridsum;
use gridsum_client::access::Access;
use gridsum_protocol::upload::{TIME_HEADER, Upload};
use std::fs;

#[test]
fn a_closed_committee_serves_its_clients_over_tls_and_nobody_else() {
    let mut site = Site::prepare("https");
    site.certify(365);
    let reader = site.folder.path().join("reader");
    let settings = |arguments: &str, out| {
        let output = gridsum(arguments).arg("--out").arg(out).output().unwrap();
        assert!(output.status.success());
        String::from_utf8(output.stdout).unwrap()
    };
    let shared = settings("token reader", reader.clone());
    let token = |path| fs::read_to_string(path).unwrap().trim().to_owned();
    let keys: Vec<_> = site.committee.terms().members.iter().map(|member| member.key).collect();
    for (node, key) in site.nodes.iter().zip(&keys) {
        let gateway = node.folder.path().join("gateway");
        node.configure(&format!("[access]\nanonymous_reads = false\n{shared}"));
        node.configure(&settings("token gateway --may-upload", gateway.clone()));
        crate::site::give_token(&mut site.client, *key, token(gateway));
    }
    let authorities = site.client.access.ca_pem.clone();
    let with = |token: Option<String>| Access { ca_pem: authorities.clone(), token };
    site.client.access = with(Some(token(reader)));
    site.start_all();
    let burst = site.burst();
    site.assert_served(0, &burst);

    let url = format!("https://{}", site.nodes[0].public.address());
    let upload_url = format!("https://{}", site.nodes[0].upload.address());
    let (interval, reports) = site.reports();
    let upload = Upload::encode(
        interval,
        false,
        reports.iter().map(|it| (&it.report()[..], it.ticket(gridsum_protocol::Operator(1)))),
    );
    let send = |access: Access| {
        let request = access.client().unwrap().build().unwrap().post(format!("{upload_url}/v1/reports"));
        site.runtime.block_on(async { request.body(upload.clone()).send().await.unwrap() })
    };
    let post = |access| send(access).status().as_u16();
    assert_eq!(post(with(None)), 401);
    assert_eq!(post(with(Some(site.client.tokens.get()[&keys[1]].clone()))), 401, "another operator's token");
    assert_eq!(post(site.client.access.clone()), 403);
    let response = send(with(Some(site.client.tokens.get()[&keys[0]].clone())));
    let time: u64 = response.headers()[TIME_HEADER].to_str().unwrap().parse().unwrap();
    assert!(time >= site.committee.schedule().close(0), "a gateway is told the node's time");
    let get = |path| site.get(&with(None), &format!("{url}{path}")).unwrap().0;
    let paths = ["/v1/totals", "/v1/status", "/v1/committee", "/healthz", "/metrics"];
    assert_eq!(paths.map(get), [401, 401, 200, 200, 404]);
    assert_eq!(site.get(&Access::default(), &format!("{url}/healthz")), None, "the authority is private");
    assert_eq!(site.metric(0, r#"gridsum_refusals_total{reason="read_only"}"#), Some(1.0));

    let seen = site.nodes[0].log() + &until("it has metrics", || site.admin(0, "/metrics")).1;
    assert!(site.client.tokens.get().values().all(|token| !seen.contains(token)));
    let kept = || fs::read_to_string(site.nodes[0].folder.data().join("addresses")).ok();
    until("it has kept the gateway's address for its next start", || {
        kept().filter(|text| text.lines().count() == 1)
    });
}

#[test]
fn a_node_and_its_mirror_take_up_new_and_withdrawn_tokens_without_a_restart() {
    let mut site = Site::prepare("http");
    site.nodes[0].configure("[access]\nanonymous_reads = false");
    site.start_all();
    let (node, out) = (&site.nodes[0], site.folder.path().join("north"));
    let lines = gridsum("token north --may-upload --out").arg(&out).output().unwrap().stdout;
    let (lines, token) = (String::from_utf8(lines).unwrap(), fs::read_to_string(out).unwrap());
    let http = Access { ca_pem: None, token: Some(token.trim().into()) }.client().unwrap().build().unwrap();
    let are_refused = || {
        let upload = http.post(format!("http://{}/v1/reports", node.upload.address()));
        let read = http.get(format!("http://{}/v1/status", node.public.address()));
        [upload, read]
            .map(|it| site.runtime.block_on(async { it.send().await.is_ok_and(|it| it.status() == 401) }))
    };
    let (file, whole) = (node.folder.config(), fs::read_to_string(node.folder.config()).unwrap());
    assert_eq!(are_refused(), [true; 2]);
    node.configure(&lines);
    until("both take the token", || (are_refused() == [false; 2]).then_some(()));

    fs::write(&file, &whole[..whole.find("[access]").unwrap()]).unwrap();
    until("the node has seen the cut", || node.log().contains("looks cut short").then_some(()));
    assert_eq!(are_refused(), [false; 2]);
    assert_eq!(
        site.get(&Access::default(), &format!("http://{}/v1/status", node.public.address())).unwrap().0,
        401
    );

    fs::write(&file, whole).unwrap();
    until("both refuse the token", || (are_refused() == [true; 2]).then_some(()));
}

/// The token has the least share, 8 MiB. Each upload that waits is charged about 90 KB.
#[test]
fn uploads_that_wait_in_a_stall_leave_their_token_room_for_new_ones() {
    let mut site = Site::prepare("http");
    site.nodes[0].configure("[limits]\nupload_memory_mib = 40\n");
    site.start_all();
    site.nodes[2..].iter_mut().for_each(|node| node.kill());
    // The second interval has opened in the stall, so it cannot have been decided.
    let (_, (interval, reports)) = (site.reports(), site.reports());
    let ticketed = reports.iter().map(|it| (&it.report()[..], it.ticket(gridsum_protocol::Operator(1))));
    let ticketed = Vec::from_iter(ticketed);
    let access = Access { ca_pem: None, token: Some(gridsum_protocol::rehearsal::LAB_TOKEN.into()) };
    let client = access.client().unwrap().http2_prior_knowledge().build().unwrap();
    let url = format!("http://{}/v1/reports", site.nodes[0].upload.address());
    let send = |number: usize| {
        let reading = ticketed[number % ticketed.len()];
        let all = (0..4000).map(|at| if at == 0 { reading } else { (reading.0, Default::default()) });
        site.runtime.block_on(async {
            client.post(&url).body(Upload::encode(interval, false, all)).send().await.unwrap()
        })
    };
    let waiting = Vec::from_iter((0..120).map(send));
    assert_eq!(waiting.iter().filter(|response| response.status() != 200).count(), 0);
}

#[test]
fn a_wrong_setting_is_named() {
    let site = Site::prepare("http");
    for (variables, named) in [
        (&[("LIMITS__IDLE_S", "0")][..], "limits.idle_s"),
        (&[("LISTEN", "nowhere")], "`listen`"),
        (&[("ACCESS__ANONYMOUS_UPLOADS", "true")], "anonymous_uploads"),
        (&[("LIMITS__UPLOAD_MEMORY_MIB", "39")], "limits.upload_memory_mib"),
        (&[("TLS__CERTIFICATE", "absent.pem"), ("TLS__KEY", "absent.pem")], "tls.certificate"),
    ] {
        let variables = variables.iter().map(|(name, value)| (format!("GRIDSUM_NODE_{name}"), value));
        let error = refusal(site.nodes[0].command().envs(variables));
        assert!(error.contains(named), "{error}");
    }
}

#[test]
fn the_sample_settings_are_valid_and_show_the_true_defaults() {
    let sample = include_str!("../../../../../deploy/node.toml");
    let read = |text: &str| {
        let config: gridsum_node::Config = toml::from_str(text).unwrap();
        format!("{:?}", (config.limits, config.retention.resolve(900_000)))
    };
    let (head, tables) = sample.split_once("[limits]").unwrap();
    assert_eq!(read(sample), read(&format!("{head}[limits]{}", tables.replace("\n# ", "\n"))));
}

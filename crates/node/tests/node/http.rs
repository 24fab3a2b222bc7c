//! The routes that every node has, and the shape of refusals.

use std::time::{Duration, SystemTime};

use rebundle_model::api::nodes::{NodeStatus, Role};
use rebundle_model::{Problem, ProblemKind};
use rebundle_node::http::MAX_BODY_BYTES;
use rebundle_node::link::Dialer;
use rebundle_node::{Link, Node};

use crate::cluster::{Fixture, activate, http, soon};

#[tokio::test]
async fn a_node_serves_its_role_only_during_its_term() {
    let fixture = Fixture::new().await;
    let node = fixture.standby(Role::Catalog).await;
    let get = async |path: &str| {
        let request = http().get(format!("{}{path}", node.url()));
        request.bearer_auth(fixture.cluster.operator_token.expose()).send().await.unwrap()
    };
    let expect = async |active: bool| {
        assert_eq!(get("/health").await.status(), 200);
        for path in ["/ready", "/whoami"] {
            assert_eq!(get(path).await.status(), if active { 200 } else { 503 });
        }
        assert_eq!(get("/api/v1/node").await.json::<NodeStatus>().await.unwrap().active, active);
        let metrics = get("/metrics").await.text().await.unwrap();
        assert!(metrics.contains(&format!("rebundle_active {}", u8::from(active))), "{metrics}");
    };
    expect(false).await;
    let state = activate(&node).await;
    expect(true).await;

    // Another process claims the lease.
    let store = rebundle_s3::connect(&fixture.store.access()).unwrap();
    let lease = format!("state/{}/catalog/lease.json", fixture.cluster.id);
    let claim = serde_json::json!({"serial": 1_000_000, "holder": {"term": uuid::Uuid::nil(), "url": "other"}});
    object_store::ObjectStoreExt::put(&store, &lease.into(), claim.to_string().into())
        .await
        .unwrap();
    assert!(soon(state.ended()).await.to_string().ends_with("other has taken over"));
    expect(false).await;
}

#[tokio::test]
async fn malformed_requests_are_answered_with_a_problem() {
    let fixture = Fixture::new().await;
    let (node, _state) = fixture.active(Role::Catalog).await;
    let url = |path| format!("{}{path}", node.url());
    let post = |body: String| {
        http().post(url("/api/v1/users")).header("content-type", "application/json").body(body)
    };
    for (request, status, kind) in [
        (post("{".into()), 400, ProblemKind::Invalid),
        (post(r#"{"name": "a b", "writable": []}"#.into()), 400, ProblemKind::Invalid),
        (post(" ".repeat(MAX_BODY_BYTES + 1)), 413, ProblemKind::Invalid),
        (http().delete(url("/api/v1/users/a.b")), 400, ProblemKind::Invalid),
        (http().get(url("/nowhere")), 404, ProblemKind::NotFound),
        (http().put(url("/api/v1/users")), 405, ProblemKind::NotFound),
    ] {
        let request = request.bearer_auth(fixture.cluster.operator_token.expose());
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), status);
        assert_eq!(response.json::<Problem>().await.unwrap().kind, kind);
    }
}

#[tokio::test]
async fn requests_and_links_work_over_tls_for_those_who_trust_the_certificate() {
    let fixture = Fixture::new().await;
    let signed = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let (certificate, key) = (fixture.dir.path().join("cert"), fixture.dir.path().join("key"));
    std::fs::write(&certificate, signed.cert.pem()).unwrap();
    std::fs::write(&key, signed.signing_key.serialize_pem()).unwrap();
    let mut settings = fixture.settings(Role::Scheduler);
    (settings.tls.certificate, settings.tls.key) = (Some(certificate.clone()), Some(key));
    let node = Node::start(Role::Scheduler, settings).await.unwrap();
    let _state = activate(&node).await;

    let ready = format!("{}/ready", node.url());
    assert!(ready.starts_with("https://"));
    assert!(http().get(&ready).send().await.is_err());
    let authority = reqwest::Certificate::from_der(signed.cert.der()).unwrap();
    let trusting = reqwest::Client::builder().no_proxy().tls_certs_only([authority]);
    assert_eq!(trusting.build().unwrap().get(&ready).send().await.unwrap().status(), 200);

    let mut worker = fixture.cluster.settings(Role::Worker, &[node.url().into()], &[]);
    let mut wary = Dialer::new(&worker, Role::Scheduler).unwrap();
    worker.tls.ca_certificate = Some(certificate);
    let mut dialer = Dialer::new(&worker, Role::Scheduler).unwrap();
    let exchange = async {
        let Link { tx, mut rx } = dialer.connect::<&str, String>().await.unwrap();
        for _ in 0..100 {
            tx.send("private");
            assert_eq!(rx.recv().await.unwrap(), "private");
        }
    };
    tokio::select! {
        biased;
        _ = wary.connect::<(), ()>() => panic!("it trusted an unknown certificate"),
        () = soon(exchange) => {}
    }
}

#[tokio::test]
async fn an_expired_certificate_halts_and_an_authoritys_key_stays_in_its_file() {
    let fixture = Fixture::new().await;
    let key = rcgen::KeyPair::generate().unwrap();
    let mut expired = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
    expired.not_after = rcgen::date_time_ymd(2001, 1, 1);
    let (certificate, file) =
        (expired.self_signed(&key).unwrap().pem(), fixture.dir.path().join("pem"));
    std::fs::write(&file, format!("{certificate}{}", key.serialize_pem())).unwrap();
    let mut settings = fixture.settings(Role::Catalog);
    let tls = &mut settings.tls;
    [tls.certificate, tls.key, tls.ca_certificate] = [(); 3].map(|()| Some(file.clone()));

    assert_eq!(rebundle_node::authority(tls).unwrap().unwrap(), certificate);
    let halt = Node::start(Role::Catalog, settings).await.err().unwrap();
    assert!(halt.downcast::<rebundle_node::Halt>().unwrap().to_string().ends_with("has expired"));
}

#[tokio::test]
async fn a_node_whose_certificate_expires_gives_up_its_role_or_its_wait_for_it() {
    // However slow the machine, one of these lasts until both nodes are in their places.
    for life in (1..).map(|doublings| Duration::from_secs(1 << doublings)) {
        let fixture = Fixture::new().await;
        let (key, file) = (rcgen::KeyPair::generate().unwrap(), fixture.dir.path().join("pem"));
        let mut brief = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
        brief.not_after = (SystemTime::now() + life).into();
        let certificate = brief.self_signed(&key).unwrap().pem();
        std::fs::write(&file, format!("{certificate}{}", key.serialize_pem())).unwrap();
        let start = |role| {
            let mut settings = fixture.settings(role);
            [settings.tls.certificate, settings.tls.key] = [(); 2].map(|()| Some(file.clone()));
            Node::start(role, settings)
        };
        let begun = async {
            let (active, standby) = (start(Role::Catalog).await?, start(Role::Scheduler).await?);
            anyhow::Ok((active.take_over().await?, active, standby))
        };
        let (state, _active, standby) = match begun.await {
            Err(error) if error.to_string().ends_with("has expired") => continue,
            begun => begun.unwrap(),
        };
        tokio::time::sleep(life).await;
        assert!(soon(state.ended()).await.to_string().ends_with("has expired"));
        let refusal = soon(standby.take_over()).await.err().unwrap();
        return assert!(refusal.to_string().ends_with("has expired"), "{refusal}");
    }
}

#[tokio::test]
async fn a_node_whose_intermediate_has_expired_halts_unless_clients_can_do_without_it() {
    let fixture = Fixture::new().await;
    let [root_key, middle_key, key] = [(); 3].map(|()| rcgen::KeyPair::generate().unwrap());
    let [root, mut middle] = ["root", "middle"].map(|name| {
        let mut authority = rcgen::CertificateParams::default();
        authority.distinguished_name.push(rcgen::DnType::CommonName, name);
        authority.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        authority
    });
    let issuer = rcgen::Issuer::from_params(&root, &root_key);
    let sound = middle.signed_by(&middle_key, &issuer).unwrap().pem();
    middle.not_after = rcgen::date_time_ymd(2001, 1, 1);
    let expired = middle.signed_by(&middle_key, &issuer);
    let own = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
    let own = own.signed_by(&key, &rcgen::Issuer::new(middle, middle_key));
    let [file, trusted] = ["pem", "root"].map(|name| fixture.dir.path().join(name));
    let chain = [own.unwrap().pem(), expired.unwrap().pem(), key.serialize_pem()];
    std::fs::write(&file, chain.concat()).unwrap();
    std::fs::write(&trusted, root.self_signed(&root_key).unwrap().pem()).unwrap();
    let mut settings = fixture.settings(Role::Catalog);
    [settings.tls.certificate, settings.tls.key] = [(); 2].map(|()| Some(file.clone()));
    settings.tls.ca_certificate = Some(trusted);
    let halt = Node::start(Role::Catalog, settings.clone()).await.err().expect("it halts");
    assert!(halt.to_string().ends_with("has expired"), "{halt}");

    std::fs::write(&file, chain.concat() + &sound).unwrap();
    Node::start(Role::Catalog, settings).await.unwrap();
}

#[tokio::test]
async fn a_node_that_knows_no_authority_halts_only_if_its_own_issuer_has_expired() {
    let fixture = Fixture::new().await;
    let keys = [(); 4].map(|()| rcgen::KeyPair::generate().unwrap());
    let params = |place: usize| {
        let mut params = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
        params.distinguished_name.push(rcgen::DnType::CommonName, place.to_string());
        if place > 0 {
            params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        }
        params
    };
    let signed = |place: usize, by: usize, until| {
        let mut own = params(place);
        own.not_after = rcgen::date_time_ymd(until, 1, 1);
        own.signed_by(&keys[place], &rcgen::Issuer::new(params(by), &keys[by])).unwrap().pem()
    };
    // The node's own is 0, its issuer 1, the clients' authority 2, and their former one 3.
    let [middle, old_middle, crossed_middle, crossed_root] =
        [signed(1, 2, 4000), signed(1, 2, 2001), signed(1, 3, 2001), signed(2, 3, 2001)];
    let file = fixture.dir.path().join("pem");
    let mut settings = fixture.settings(Role::Catalog);
    [settings.tls.certificate, settings.tls.key] = [(); 2].map(|()| Some(file.clone()));
    for (until, others, serves) in [
        (2001, [&middle, &crossed_root], false),
        (4000, [&old_middle, &crossed_middle], false),
        (4000, [&crossed_middle, &middle], true),
        (4000, [&middle, &crossed_root], true),
    ] {
        let chain = signed(0, 1, until) + others[0] + others[1] + &keys[0].serialize_pem();
        std::fs::write(&file, chain).unwrap();
        match Node::start(Role::Catalog, settings.clone()).await {
            Ok(_) => assert!(serves),
            Err(halt) => assert!(!serves && halt.to_string().ends_with("has expired"), "{halt}"),
        }
    }
}

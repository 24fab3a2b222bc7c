use object_store::ObjectStoreExt;
use object_store::memory::InMemory;

use super::*;

#[tokio::test]
async fn a_late_copy_of_inits_write_does_not_bring_back_the_first_tokens() {
    let directory = Directory::new(
        Arc::new(InMemory::new()),
        Arc::new(InMemory::new()),
        Notes::default(),
        Uuid::nil(),
    );
    let first = new_token();
    directory.create(&[(Caller::Operator, &first)]).await.unwrap();
    directory.issue(&Caller::Operator).await.unwrap();
    directory.revoke_old(&Caller::Operator).await.unwrap();
    directory.create(&[(Caller::Operator, &first)]).await.unwrap();
    assert_eq!(directory.account(first.expose()).await.unwrap().map(|it| it.caller), None);
}

#[tokio::test]
async fn tokens_of_an_older_format_are_carried_over_and_lose_only_what_is_revoked() {
    let (store, first) = (Arc::new(InMemory::new()), new_token());
    let account = Account::of_role(Caller::Operator, UnixMillis(1));
    let old =
        json(&Stored { accounts: [(hash(first.expose()), account)].into(), ..Stored::default() });
    let path = format!("state/{}/tokens.json", Uuid::nil()).into();
    store.put(&path, old.clone().into()).await.unwrap();
    let directory = || Directory::new(store.clone(), store.clone(), Notes::default(), Uuid::nil());
    let second = directory().issue(&Caller::Worker).await.unwrap();
    assert_eq!(store.get(&path).await.unwrap().bytes().await.unwrap(), old);
    assert_eq!(
        directory().account(first.expose()).await.unwrap().map(|it| it.caller),
        Some(Caller::Operator)
    );
    assert_eq!(
        directory().account(second.expose()).await.unwrap().map(|it| it.caller),
        Some(Caller::Worker)
    );

    directory().issue(&Caller::Operator).await.unwrap();
    directory().revoke_old(&Caller::Operator).await.unwrap();
    assert!(directory().account(first.expose()).await.unwrap().is_none());
    assert!(directory().account(second.expose()).await.unwrap().is_some());
}

#[test]
fn a_change_that_is_forgotten_still_refuses_an_older_revision() {
    let mut stored = Stored::default();
    let name = |n| format!("user-{n}").parse().unwrap();
    for n in 0..=WRITES_REMEMBERED {
        stored.claim(&name(n), 0).unwrap();
        stored.serial += 1;
    }
    let allows = |n, seen| stored.clone().claim(&name(n), seen).is_ok();
    assert!(!allows(0, 0) && allows(0, 1));
    assert!(!allows(7, 7) && allows(7, 8));
    assert!(!allows(7, stored.serial + 1));
}

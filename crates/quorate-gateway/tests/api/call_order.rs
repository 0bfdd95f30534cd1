//! A read or a settlement does not overtake a submission of its id on the same stream.

use std::time::Duration;

use quorate_api::{Call, Operation};
use quorate_gateway::{Rejection, Reply};
use quorate_types::{Answer, IntentKey};

use crate::fixture::{Fixture, create_intent, wait_until};
use crate::grpc::{OpenStream, create_call};
use crate::scripted_engine::{Script, create_outcome};

#[tokio::test]
async fn read_and_settlement_wait_until_the_engine_has_accepted_or_rejected_the_submission() {
    let fixture = Fixture::start();
    let mut stream = OpenStream::open(&fixture, &fixture.token).await;
    let create_id_call = |tag, operation| Call { tag, operation: Some(operation), ..Call::default() };
    for (intent_id, is_accepted) in [("accepted", true), ("rejected", false)] {
        *fixture.engine.script.lock() = Script::Ignore;
        stream.send_calls(vec![
            create_call(1, &create_intent(intent_id)),
            create_id_call(2, Operation::SettleIntentId(intent_id.into())),
            create_id_call(3, Operation::GetIntentId(intent_id.into())),
        ]);
        wait_until(async || !fixture.engine.requests.lock().is_empty()).await;
        // The engine has ignored each call that has reached it by the acknowledgement of this ping.
        stream.send_calls(vec![Call::default()]);
        while !stream.replies.message().await.unwrap().unwrap().acknowledged_tags.contains(&0) {}
        let (_, waiter) = fixture.engine.requests.lock().pop().unwrap();
        let outcome = create_outcome(IntentKey::from_intent_id(intent_id));
        let answer = Reply::Answer(Answer::Final { outcome, is_conflict: false });
        *fixture.engine.script.lock() = Script::Reply(answer.clone());
        let replies =
            if is_accepted { vec![Reply::Accepted, answer] } else { vec![Reply::Rejected(Rejection::Overloaded)] };
        replies.into_iter().for_each(|reply| waiter.send_reply(reply));
        let mut tags = Vec::new();
        while tags.len() < 3 {
            let batch = tokio::time::timeout(Duration::from_secs(20), stream.replies.message()).await;
            tags.extend(batch.unwrap().unwrap().unwrap().replies.iter().map(|reply| reply.tag));
        }
        tags.sort_unstable();
        assert_eq!(tags, [1, 2, 3]);
    }
}

//! Passes the answers that the controller receives to the tasks that wait for them.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::mpsc;

/// The most unread answers to one request. Further ones are dropped.
const QUEUE_LENGTH: usize = 256;

/// The waiting tasks, by the tokens of their requests. Clones share them.
#[derive(Clone)]
pub(crate) struct AnswerRouter<T>(Arc<Mutex<HashMap<u64, mpsc::Sender<T>>>>);

/// Receives the answers with one token, until it is dropped.
pub(crate) struct Subscription<'a, T> {
    router: &'a AnswerRouter<T>,
    token: u64,
    receiver: mpsc::Receiver<T>,
}

impl<T> Default for AnswerRouter<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T> AnswerRouter<T> {
    pub(crate) fn subscribe(&self, token: u64) -> Subscription<'_, T> {
        let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
        self.0.lock().insert(token, sender);
        Subscription {
            router: self,
            token,
            receiver,
        }
    }

    /// Drops an answer for which nothing waits.
    pub(super) fn deliver(&self, token: u64, answer: T) {
        if let Some(sender) = self.0.lock().get(&token) {
            _ = sender.try_send(answer);
        }
    }
}

impl<T> Subscription<'_, T> {
    pub(crate) async fn receive(&mut self) -> Option<T> {
        self.receiver.recv().await
    }
}

impl<T> Drop for Subscription<'_, T> {
    fn drop(&mut self) {
        self.router.0.lock().remove(&self.token);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn answer_reaches_only_the_subscription_with_its_token() {
        let router = AnswerRouter::default();
        let mut subscription = router.subscribe(1);
        router.deliver(2, "other");
        router.deliver(1, "own");
        assert_eq!(subscription.receive().await, Some("own"));
        drop(subscription);
        assert!(router.0.lock().is_empty());
    }
}

//! Lets one task wait for hundreds of sockets, and poll only those that have had an event.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::task::{Wake, Waker};

use crate::effects::ConnectionId;

#[derive(Default)]
struct State {
    ids: Vec<ConnectionId>,
    task_waker: Option<Waker>,
}

#[derive(Clone, Default)]
pub(crate) struct ReadyQueue(Arc<Mutex<State>>);

struct ConnectionWaker(ConnectionId, ReadyQueue);

impl Wake for ConnectionWaker {
    fn wake(self: Arc<Self>) {
        let ConnectionWaker(id, ReadyQueue(state)) = &*self;
        let mut state = state.lock().unwrap();
        state.ids.push(*id);
        let task_waker = state.task_waker.take();
        drop(state);
        task_waker.into_iter().for_each(Waker::wake);
    }
}

impl ReadyQueue {
    pub fn create_waker(&self, id: ConnectionId) -> Waker {
        Arc::new(ConnectionWaker(id, self.clone())).into()
    }

    /// Appends the woken connections to `ids`. The next one wakes `task_waker`.
    pub fn take_ids(&self, task_waker: &Waker, ids: &mut VecDeque<ConnectionId>) {
        let mut state = self.0.lock().unwrap();
        ids.extend(state.ids.drain(..));
        state.task_waker.get_or_insert_with(|| task_waker.clone()).clone_from(task_waker);
    }
}

//! Waking tasks in an order that owes nothing to chance.
//!
//! Tokio's `watch` channel wakes its receivers in an order that it draws from the system's randomness. The
//! runtime shuffles ready tasks by the seed, but from the order in which they were woken. So the tasks that one
//! step wakes are collected, and woken oldest first.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};

thread_local! {
    static TASKS: Cell<u64> = const { Cell::new(0) };
    /// While a step runs, the tasks that it has woken, by number.
    static WOKEN: RefCell<Option<BTreeMap<u64, Waker>>> = const { RefCell::new(None) };
}

/// Stands in for one task's waker.
pub(crate) struct Orderly(Waker);

impl Orderly {
    pub fn new(waker: &Waker) -> Self {
        let number = TASKS.replace(TASKS.get() + 1);
        Self(Arc::new(Numbered { number, waker: waker.clone() }).into())
    }

    /// Runs one step of the task, and then wakes whom it woke.
    pub fn step<T>(&self, step: impl FnOnce(&mut Context<'_>) -> T) -> T {
        WOKEN.set(Some(BTreeMap::new()));
        let _even_after_a_panic = WakeOnDrop;
        step(&mut Context::from_waker(&self.0))
    }
}

struct Numbered {
    number: u64,
    waker: Waker,
}

impl Wake for Numbered {
    fn wake(self: Arc<Self>) {
        WOKEN.with_borrow_mut(|woken| match woken {
            Some(woken) => drop(woken.insert(self.number, self.waker.clone())),
            None => self.waker.wake_by_ref(),
        });
    }
}

struct WakeOnDrop;

impl Drop for WakeOnDrop {
    fn drop(&mut self) {
        WOKEN.take().into_iter().flat_map(BTreeMap::into_values).for_each(Waker::wake);
    }
}
